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

**Beyond that minute** the last digits of `time_us` name the mirror's last loss: its remainder by 40. One in 38 pairs of losses has the same, but the first loss always shows.
Steps of 40 would let only 25,000 events rise within a second, and a shard without a leader holds the second for longer. So the last fifth of each second counts by ones, and names nothing.
A cursor of 886c3343's has arbitrary digits, so a mirror that has had a loss may warn it once without need.

**Left.** The second protocol. Its `seq` counts 16,384 events a second, which a burst uses up, so it has no bits to spare.
Above them, 32 bits of seconds and 4 of borrowing reach 10^15, from where a cursor is a time. A tag must also never make a `seq` fall, or the client drops the event.
Jumping a day ahead at each loss would pass any fast clock, but needs a stored count of losses, and still could not tell a `seq` of a clock that was a day ahead. It was not built.

**Tests.** `TestACursorFromALostLeaderWhoseClockWasAheadIsToldOfTheLoss`, `TestACursorFromWellAfterALossIsNotWarned`.
