# With two copies and all disks full, one new node resumed nothing

**Found by** the list of known issues, and reproduced on two nodes with disks of 600 MB.

**Causes.** A shard of two copies needs room on both, so the old nodes must get theirs back from the copies that move away. Two things prevented that.

1. A deleted copy's tables stayed. A node with no copy left still had all its 113 MB, since its store took no writes and found no compaction due.
2. If the space did come back, the plan moved all the other full node's copies there, and filled that disk to its last block.

**Fix.** A node that is nearly full compacts the keys of a copy that it deletes. A move that no lost copy depends on goes only to a disk that can hold the shard and keep its reserve.
The same run then resumed within 16 s, with 8, 5 and 3 copies on the three nodes.

**Cost.** A drain waits, and copies stay uneven, while no disk has that room. A shard's size is taken as its holders' average.

**Left.** If other programs' files keep the old disks full, one new disk cannot hold two copies. It takes two nodes, which worked. A repair still goes to any disk that is not full.

**A wrong guess.** Cutting the keys out of the tables freed nothing.

**Tests.** `cluster.TestOneNewNodeRelievesTwoFullOnesWithoutFillingThemAgain`, `replica.TestADroppedReplicaFreesAFullDisk`.
