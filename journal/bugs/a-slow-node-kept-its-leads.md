# A slow node kept its leads, and a backlog was read many times

**Found by** an independent, model-run test on separate machines.

**How it showed.** A drain made commits 49 s late while other nodes had idle cores. After an overload, three nodes applied 17,000 commits/s where they had shown 30,000.

**Cause.** Relief moved one lead in 3 s, only to a node whose cores were not full of loads, and a drain favoured the relieved node. The stream's hold took slow shards for stopped ones.

**Fix.** [Relief by the deficit](../relief.md#replaced-again-as-many-leads-as-the-deficit-needs), and [a hold that waits for all](../catching-up.md#the-hold-leaked-under-overload).

**Cost.** A stall of 1.5 s now moves leads, where it took 3 s, and each move breaks off that shard's downloads. On a saturated node, shards with little traffic wait for the others. A survey's answer has three more fields, from version 8.

**Test.** `virtual.TestSlowNodeSeeds`, the model's tests in `cluster/workload_test.go`, and `firehose/saturated_test.go`.
