# A removal gave up a shard's only sound copy

**Found by** a lead of the independent test of disks, and reproduced with two nodes and with three.

**How it showed.** The nodes that were to stay each had a flipped byte that no scrub had met. `cluster remove` of the sound one succeeded. With the host gone, those records were lost.

**Cause.** A move copies the shard, which proves that a whole copy remains. When too few nodes are left nothing is copied, and "caught up" was taken for "sound".

**Fix.** Before a live voter leaves a shard with fewer than `--replicas` copies, the leader reads all of its own. If that fails it is rebuilt as usual, from the leaving node if need be.

**A second bug.** One run in about twelve of the new test then hung. A damaged leader asked all replicas to check themselves. One was discarded just then, and waited to catch up, which needed a snapshot from that leader.
The check now gives up as soon as its replica is not ready. No test forces that order; 80 runs passed.

**A third.** The independent test of the operator's tools flipped a bit after a backup had read that block. The check read it from the block cache, and the removal lost the apps' rows.
A reading now begins by emptying that cache, and by opening the shard's tables afresh, since the store keeps their metadata too. The choice of a source for a rebuild uses the same reading.
The independent test of that fix lost data through an open blob file's footer, and through open files that were deleted. Those are now opened afresh too, and a file that is gone while in use is damage.
That test also damaged a table of the membership group, after which the last node did not start. Each check now reads those tables first, and the membership group's own removal has one. Such damage is not healed, so the removal waits, and the log asks for a backup.
Advising `resume` and an empty disk lost: in one run the cluster did not balance again, since a move that has begun is not taken back.
Checking whole files lost: blob files mix all shards, so each shard would read the whole store.

**Cost.** Such a removal reads the data once, a shard at a time on each node, and waits while every copy is damaged. Each shard's reading leaves the node's block cache cold. Emptying 860 MB of it took 0.2 to 0.3 s, in two runs.

**Left.** A node that is down when its turn comes is removed unchecked. It can be no source, and its directory is not touched.
The check still trusts the system's page cache. It does not read the `MANIFEST`, the small files beside the store, or a layout that is large enough to lie in a blob file. That is known only from reading.

**Tests.** `engine.TestARemovalDoesNotGiveUpTheOnlySoundCopy`, `engine.TestARemovalWaitsWhileTheLastCopyOfTheMembershipIsDamaged`, `store.TestACheckFindsDamageToFilesThatAreOpen` and `engine.TestTheCheckBeforeARemovalReadsTheDiskAndNotTheCache`.
