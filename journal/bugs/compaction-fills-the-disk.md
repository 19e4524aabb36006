# A compaction filled the disk to its last block, for good

**Found by** the independent test of the cluster's fixes.

**How it showed.** A node was drained onto a disk of 1.6 times its data. The new store grew until nothing was free, and its shards took no writes.

**Cause.** The arrived tables were compacted together, which needs their size again. A write that finds no space waits, so the compaction held its output for ever, and the log had no room either.
Any compaction on a tight disk could do that.

**Fix.** A compaction fails once under half of the disk's reserve is free and the running ones hold more than is left. Pebble deletes its output, and compactions rest for 15 s. An erasing pass repeats such a step, where it would skip one that failed.
The finder's drain now ends, with 42 MB free at the least.

**Also fixed.** A drain that no disk can take showed `balanced`; it is now a problem in the status. A move of a leader's copy never ended while another voter's disk was full, since a voter leaves alone only when all others are caught up.
The lead is now handed over first, so that the new copy replaces the old in one step.

**Cost.** A compaction that needs nearly all the free space no longer runs. One that cannot fit is tried again and again, and logs that.

**Left.** A quota that the file system does not report still makes a compaction wait.

**Tests.** `store.TestACompactionGivesUpBeforeItFillsTheDisk`, `store.TestAPassSkipsNothingForLackOfRoom`, `cluster.TestADrainThatCannotFitIsNotBalanced` and `cluster.TestALeaderMovesAwayWhileAnotherVoterIsBehind`.
