# Pages that were read ahead gave out erased people's records

**Found by** the independent test of the clients. A client of `/subscribe` or the feed stopped reading, 30 people were erased, and `erase` ended. The client then got up to 15 of their posts. Hiding was the same.

**Cause.** Each shard's goroutine holds a rendered page until the reader takes it, and nothing looked at it again. This round's fix of the same fault covered only Tap's queue.

**Fix** (`internal/feed/recall.go`). The shard's tail, which the node follows anyway, recalls a waiting page, and the goroutine reads it again from the same position. No connection ends for that.
It does so when an entry hides or purges one of the page's repos, and when the shard counts an erasure. The count is needed since a page that was read in the half minute after the purge is named by no later entry.
An erasure is not done on a node until its tails have seen the count.

Recalling all of a shard's pages at every hiding would be simpler, but a host that keeps hiding accounts could then starve slow readers.

**Left.** The message that is being written, like the bytes in the sockets.

**Cost.** Two pages of a large change are rendered side by side, not three. Each item's head is decoded once more. Neither was measured.

**Tests.** `TestAPageThatWasReadAheadLosesAnAccountThatIsHidden`, `TestAPageThatWasReadAheadLosesAnAccountBeforeItsErasureIsDone`, `TestOthersErasuresTakeNothingFromALargeChange`.
