# A node that trust had given up stopped, although other shards needed it (harm-3)

**Found by** an independent, model-run test. Two of five nodes were down while the others' old disks were trusted. Three shards waited for those two. Each ended at every start, over another shard, and said to move its directory aside. That dropped the only current copies of the three shards, with eight confirmed orders.

**Cause.** One given-up replica stopped the whole node at its next survey.

**Fix.**

- The node runs on, and `cluster status` names the replicas that stand aside. It stops once two surveys in a row find that each of its other groups has a caught-up majority without it.
- Two such nodes could each count on the other. So the one with the lower id goes first, and the other waits until that has been rebuilt.
- The advice has a condition that is safe whatever the timing: move the directory only when all groups have leaders without the node.
- A given-up replica now lasts, so it also gives up its lead, never campaigns, and counts as neither a voter nor a current copy in a recovery. `erase` waits for its node.
- The new test showed that an idle group never told such a replica: probes carry no entries, so it was "catching up" for ever. Now the leader's read index shows it too.
- It also showed that a given-up membership replica's node spreads a layout of a higher version than the controller's, after which the nodes ignored a drain. Now the controller commits its own layout again, above any version that a node reports.

**Not chosen.** Never stopping, with `cluster remove` as the cure, would delete the only copy of the lost writes. `picture.goesOn` could not be the rule, since it counts on no node with an unready replica, and the two nodes would wait for each other.

**Cost.** The node stops 2 to 4 s later. Each node lists its replicas every 2 s. From version 8 a survey's report has one more field, which is usually absent; below that, only the node's own status names the replicas.

**Test.** `cluster.TestAGivenUpNodeServesTheShardsThatNeedIt`, with and without a given-up membership replica.
