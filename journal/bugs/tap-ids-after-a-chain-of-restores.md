# Tap's ids could fall when two backups were restored in turn

**Found by** the review of the change log, by reading. Restore a backup, back the result up and restore that, and then restore the first backup again: the shift of the ids fell by half.
So it did when a newer backup followed an older one. The ids could then grow into a range that was given out, and a client that drops repeats by id would lose those events. Positions in apps' logs had the same shift.

**Cause.** A restore added the backup's age and a day to the shift that the backup had. A backup knows nothing of other restores.

**Fix** (`internal/changelog/dated.go`). All that restores share is the date. A restored mirror's ids begin at twice the Unix time in microseconds, which is past the releases' ids and below 2^53 until 2112.
No id goes out before its time: the hub has each shard's leader permit a range. So an erasure, a drop and `trust-disk` need no large jump, and go to the present too.
A mirror that was never restored keeps its small ids. Apps' logs are shifted by the date at their old pace, since they have 64 bits.

**Wrong guesses.** A shift from the date alone fails, since the backups' own slots differ. Beginning the slots anew fails too, while each erasure jumps half an hour ahead of the clock.

**Cost.** A restored mirror's channel carries at most two million ids a second. Just after a jump, a repo of 100,000 records takes 3 s with 64 shards, and the shard's other events wait behind it.
The day's margin for wrong clocks is gone. That matters only if the ids had caught up with the date to within the clock's error.

What this left is in [positions-ahead-of-the-date.md](positions-ahead-of-the-date.md).

**Tests.** `engine.TestTapsIDsRiseWhenAnOlderBackupFollowsAChainOfRestores`, `changelog.TestNoSlotIsGivenOutTwiceInAnyOrderOfRestoresAndShifts`, `tap.TestARestoredMirrorGivesNoIDBeforeItsTime`, and on `/channel` itself `TestARestoreStopsEveryConsumerUntilItSaysHowToGoOn`.
