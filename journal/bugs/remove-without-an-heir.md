# Status advised a `remove` that could not succeed

**Found by** an independent, model-run test of replication (quorum-12).

**How it showed.** C was down, and B died. A new machine could not join, and `remove` timed out.

**Cause.** The membership group gave a removed voter's vote only to a node that was in its place already.

**First fix, undone.** While a `remove` waited, a node that asked to join could be the heir. An operator who started a machine on each side of a partition, and removed each side from the other, then got two clusters.
A survivor cannot tell a dead partner from one that is cut off, so any rule that serves both of a pair alike has that hole. Letting only the lower id go on would be safe, but would work for half of all operators.

**Fix.** `remove` hands a membership vote over only if most of that group's replicas are in reach. That also closes an older hole, in which each voter of five nodes found a different third.
Otherwise status advises what does work: an empty node at the same address, or `cluster recover`.

**Cost.** The last node up, with a new machine at a new address, needs a recovery, as it did at 45b8896.

**Tests.** `cluster.TestTheSidesOfAPartitionCannotRemoveEachOther` and `virtual.TestTheAdviceToTheLastNodeWorks`.
