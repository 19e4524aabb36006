# Larkfeed's front page left out the posts of a `did:web`

**Found by** the independent test of the apps, as a lead.

**Cause.** The log of recent activity held counters' keys. Those are hashed unless the post has a `did:plc` and a dated key, and the page skipped what it could not unpack.

**Fix** (`larkfeed/keys.go`). Such a post's item holds its URI, if that is under 300 bytes. The rows are unchanged, so the version stays.

**Test.** `TestTheFrontPageHasPostsWhoseKeysCannotBePacked`.
