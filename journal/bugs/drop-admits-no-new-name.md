# `consumers drop` could not admit a new name to a restored mirror

**Found by** the independent test of the operator's tools, by following the changelog. The command answered 404, and the first connection was then refused with `Restored`. Nothing was lost.

**Cause.** The fix of this round that refuses unknown names after a restore admits one that was dropped or resumed. But both routes took a name that is not listed for a slip, so it worked only after a refused connection.

**Fix** (`internal/server/admin.go`). A valid name that is not listed goes through if any shard was restored or trusted.

**Cost.** On such a mirror a mistyped name is answered with success. The consumer that was meant stays as it was.

**Test.** `TestARestoredMirrorAdmitsANameThatHasNeverConnected`.
