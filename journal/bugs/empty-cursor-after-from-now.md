# `cursor=empty` brought nothing to a consumer that began now and had not acked

**Found by** the independent test of the clients. Such a consumer got 0 of 100 repos, and no error. If it had acked once, it got all.

**Cause.** `cursor=empty`, which is new in this round, restarted a consumer without an ack at its first position. With `from=now` that is past the repos that were held.
Each shard decides by itself, so an ack that was saved in only some gave a part of the repos.

**Fix** (`internal/changelog/open.go`, `internal/feed/open.go`). It restarts before the first repo, unless the connection itself says `from=now`.
A shard that missed the consumer's creation follows the connection too, and not the other shards.

**Not done.** Sending everything also with `from=now` would give the whole mirror to a new sink that wants only what follows, since on a restored mirror it gets in with `cursor=empty`.

**Tests.** `TestAnEmptyCursorBringsEveryRepoToAConsumerThatBeganNow`, `TestAnEmptyCursorWithFromNowStillBeginsNow`.
