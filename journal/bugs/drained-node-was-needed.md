# `drain` said that a node could be stopped when that stopped every shard

**Found by** the independent test of disks.

**How it showed.** With two nodes, or one of three down, `drain` exited with 0 and "can be stopped". Stopping the node left no shard a majority.

**Cause.** The command printed that sentence whenever the leads had moved.

**Fix.** The cluster's status counts, for each node, the groups that would have no working majority without it. The command fails unless that is zero within 5 s.

**A wrong guess.** Failing the HTTP request would have told its callers that an order had not taken effect when it had.

**Cost.** A script that drains one of two nodes now gets an error.

**Tests.** `cli.TestARemovedNodeEndsWithoutAnError`, `cluster.TestStatusSaysWhetherADrainedNodeIsNeeded`.
