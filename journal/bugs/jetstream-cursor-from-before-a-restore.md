# A Jetstream cursor from before a restore got no signal

**Found by** the review of the change log, by reading. A restored log has a hole from the backup to the restore, and a cursor in or before it was taken as whole.

**Cause.** The handshake compared the cursor only with the log's start and its founding. If no shard answered within half a second, it compared it with nothing.

**Fix** (`internal/jetstream/lapse.go`). The log notes when it went on after a restore, and an earlier cursor gets `Jetstream-Lost-Until`. The handshake waits for at least one shard.

**Cost.** While no shard answers, a handshake with a cursor waits.

**Test.** `TestACursorFromBeforeARestoreIsToldOfItsLoss`.
