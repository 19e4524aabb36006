# A recovery was dated by its planner's own clock

**Found by** reading. A recovered shard waits until it has heard from each labeler after that date, and those times are the agreed ones. With a slow clock it served the backup's labels at once, and with a fast one it refused reads for as long as the clock was ahead.

**Fix.** The date is the one that the relays and the directory agree on. Positions in the apps' logs rest on it too, so it is not put back to before the last restore or recovery.

**Left.** A restore asks no server, so after one on a fast clock a recovery on that clock still waits too long.

**Test.** `virtual.TestARecoveryOnWrongClocksWaitsForItsLabelsAndNoLonger`.
