# A Jetstream client was not told of lost writes, if their leader's clock had been ahead

**Found by** the list of known bugs (K178).

**Cause.** A cursor is a time. If the lost leader's clock was ahead by more than the outage, its cursors lay past the position of the loss.

**Fix** (`internal/jetstream/lapse.go`). A cursor within a minute after a loss gets the header and `OutdatedCursor` too. A cursor from the future counts as now, so a client that is back within that minute is told whatever the clock's error.

| Option | Why not |
|---|---|
| Move the log's head a minute on | A cursor is the lowest of all shards' positions, so it stays before that of one recovered shard. |
| Refuse such a `seq` with `CursorTooOld` | For a minute, no client could go on from a sound one. |
| Send such a client everything since the loss | One whose connections are short would never get past that minute. |

**Cost.** A sound cursor from that minute is warned without need.

**Left.** A clock that was ahead by a minute more than the outage, with a client that also stays away for that minute.

**Tests.** `TestACursorFromALostLeaderWhoseClockWasAheadIsToldOfTheLoss`, `TestACursorFromWellAfterALossIsNotWarned`.
