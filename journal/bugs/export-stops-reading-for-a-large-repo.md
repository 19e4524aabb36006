# `export` stopped reading while it wrote a large repo

**Found by** reading. It has not been seen on the real programs, since it takes a repo that needs a minute to write.

**Cause.** A large repo waits in a file until it is whole, and was then passed on in one go. The node cuts off a client that reads nothing for a minute, so such an export would fail each time.

**Wrong guess.** The command's own limit on the node's silence was suspected. Each frame that is passed on renews that.

**Fix** (`internal/export/receive.go`). Two kept frames are passed on after each new one, and the rest at the end.

**Cost.** A whole repo's file stays a little longer.

**Test.** `export.TestReadingGoesOnWhileALargeRepoIsPassedOn`.
