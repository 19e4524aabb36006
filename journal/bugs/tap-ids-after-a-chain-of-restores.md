# Tap's ids can fall after a chain of restores (open)

**Found by** the review of the change log, by reading.

**How it shows.** Restore a backup, back the result up and restore that, and then restore the first backup again. The shift of the ids falls by half.
The ids can then grow into a range that was given out, and a client that drops repeats by id would lose those events. Positions in apps' logs have the same shift. The test shows the fall, not a repeat.

**Cause.** A restore adds the backup's age and a day to the shift that the backup has. The old backup knows nothing of the days that the chain added.

**Why it is open.** A shift taken from the date alone would not depend on the backup, but at the present pace it would pass 2^53 in 400 days. At a pace that lasts, it leaves no margin between two restores in a row for what the later backup's slots lack, which makes the common case worse.
Tap could begin its slots anew at a number taken from the date. But each erasure and `trust-disk` moves ids ahead of any such clock, by minutes or hours, and apps' logs need the fast pace. An old backup cannot know how many jumps came after it.
It takes no chain either: restoring a backup and then a newer one of the same cluster lowers the shift too, so no margin in the shift mends it.
Only a clock that all restores share can order them. For ids to stay behind one, Tap would have to reserve its slots in small steps, so that an erasure needs no large jump. That was not built.

**How likely.** The ids repeat only if the backup's age at the second restore happens to put them within the range that the chain used. A day's jump is 22 trillion ids, so each billion used is a window of four seconds.

**Test.** `engine.TestTapsIDsRiseWhenAnOlderBackupFollowsAChainOfRestores`, expected to fail.
