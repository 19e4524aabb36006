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

**The second protocol.** Its `seq` counts 16,384 events a second, which a burst uses up, so the count has no bits to spare, and nor has the range under 10^15.
But the four bits that say how far to go back are free: a second that is 2^n - 1 later, with the way back n, names the same position. So n's remainder by 3 names the last loss, and is 0 before any.
Every release reads such a `seq` rightly, so it needs no cluster version. A `seq` with another tag gets `OutdatedCursor`, and the next still rises.

| Option | Why not |
|---|---|
| A tag in the count's last bits | It halves the count, so a burst would borrow a second in each second. |
| Add an offset that grows with each loss | A node that has not heard from the lost shard would subtract too little, and skip events silently. |
| A second layout, in an unused range | The range has room for 54 years, to be divided among the tags, and the last release would refuse it. |

**Cost.** While seconds are borrowed, the way back grows by eights and not by twos, so a client that reconnects in a stall gets more repeats.

**A cursor that the mirror has yet to reach** is warned whatever its tag, on a mirror that has had a loss. No sound one lies a minute past any shard's head. So a client that is back before the true time has caught up with the fast clock is always told.

**A stored count of losses** was to let the two tags alternate. It was worked through, and not built, since the count is lost with the writes:

| The second loss | By the loss's position (today) | By a count |
|---|---|---|
| A restore from a backup that was made after the first | Shows in 1 of 2 | Always shows |
| A restore from the same backup again, or a start on the same copy | 1 of 2 | Never shows |
| A recovery of other shards than the first time | 1 of 2 | Never, unless the count is the cluster's. `trust-disk` runs when the cluster cannot store one. |

A restore cannot tell the first row from the second. To draw among all three tags but the backup's would give "always" and "1 of 2", but it uses the tag of "no loss" again, and so could hide the first loss.
Five tags would make it 3 of 4, and have a client that reconnects in a stall sent up to 511 s again. Steps of 8 in the count would make it 15 of 16, and leave a second 5,632 events before it borrows.

**Left.** A later loss shows in only half of the cases if the clock was ahead by a minute more than the outage, and the client also stays away until the true time has reached its cursor. `TestASeqThatTheMirrorHasPassedIsToldOfALaterLoss` is expected to fail.
A `seq` that 886c3343 gave out while it borrowed has an arbitrary tag.

**Tests.** `TestASeqThatTheMirrorHasYetToReachIsToldOfALaterLoss`, `TestASeqFromALeaderWhoseClockWasFarAheadIsToldOfTheLoss`, `TestACursorFromALostLeaderWhoseClockWasAheadIsToldOfTheLoss`, `TestACursorFromWellAfterALossIsNotWarned`.
