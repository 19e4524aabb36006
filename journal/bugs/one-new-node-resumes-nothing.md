# With two copies and all disks full, one new node resumed nothing

**Found by** the list of known issues, and reproduced on two nodes with disks of 600 MB.

**Causes.** A shard of two copies needs room on both, so the old nodes must get theirs back from the copies that move away. Two things prevented that.

1. A deleted copy's tables stayed. A node with no copy left still had all its 113 MB, since its store took no writes and found no compaction due.
2. If the space did come back, the plan moved all the other full node's copies there, and filled that disk to its last block.

**Fixed: the second.** A move that no lost copy depends on goes only to a disk that can hold the shard and keep its reserve.

**Tried and undone: the first.** A node that was nearly full compacted the keys of each copy that it deleted, and the run above then resumed within 16 s. But the independent test of that fix filled a disk with 12 MB free
to its last block, for good: the compaction rewrites other shards' rows too, and waits for space while it holds its output. Where it did fit, it freed 0 and 11 MB of 41, as most bytes lie in shared blob files.
That takes only three copies and one full disk, so it was worse than the bug, which a second new node cures.

**Fixed: the first.** [No compaction can fill a disk now](compaction-fills-the-disk.md), so that one is back, in the background, and is tried again after a failure or a restart.
The test's disk with 12 MB free kept 9 at the least, lost all four copies and stopped cleanly. It was still full 25 s later, as the compaction did not fit.

**Cost.** A drain waits, and copies stay uneven, while no disk has that room. A shard's size is taken as its holders' average.

**Left.** If other programs' files keep the old disks full, one new disk cannot hold two copies. It takes two nodes, which worked. A repair still goes to any disk that is not full.

**A wrong guess.** Cutting the keys out of the tables freed nothing. Compacting only while the disk was nearly full stopped just above that mark, with no room for a shard to return. It now goes on while the spare room is less than the store.

**Tests.** `cluster.TestOneNewNodeRelievesTwoFullOnesWithoutFillingThemAgain`, and `replica.TestADroppedReplicaFreesAFullDisk`.
