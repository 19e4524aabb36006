# Tap's ids can fall after a chain of restores (open)

**Found by** the review of the change log, by reading.

**How it shows.** Restore a backup, back the result up and restore that, and then restore the first backup again. The shift of the ids falls by half.
The ids can then grow into a range that was given out, and a client that drops repeats by id would lose those events. Positions in apps' logs have the same shift. The test shows the fall, not a repeat.

**Cause.** A restore adds the backup's age and a day to the shift that the backup has. The old backup knows nothing of the days that the chain added.

**Why it is open.** A shift taken from the date alone would not depend on the backup, but at the present pace it would pass 2^53 in 400 days. No other scheme was tried.

**Test.** `engine.TestTapsIDsRiseWhenAnOlderBackupFollowsAChainOfRestores`, expected to fail.
