# Larkfeed's front page answered 503 after posts were dropped

**Found by** the independent test of the outlets, after `collections set app.bsky.feed.like --drop`.

**Cause.** The log of recent activity still named posts. The page forgave `ErrNotKept` for the top posts, and not for the latest.

**Fix** (`larkfeed/top.go`). Both lists forgive it.

**Test.** `TestTheFrontPageAnswersAfterPostsAreDropped`.
