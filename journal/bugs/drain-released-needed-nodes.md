# `drain` released nodes that were needed, or never ended

**Found by** independent, model-run tests of the operator's tools and of clients' requests.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| operator-3, t-record-6 | Two nodes of three each "can be stopped" | Each counted on the other | Drained nodes are judged as gone together |
| t-record-7 | The HTTP route said `ok` for a needed node | Only the command checked | The route calls `Cluster.Release`, and answers 409 |
| operator-4 | Draining the only node with a new app hung | It keeps its leads on purpose | The drain ends, and says so |
| operator-5 | Stopping drained nodes held up repairs for five minutes | They still witnessed claims to hosts' budgets | A node that is drained of its shards is no witness |
| core-7 | A drain hung while another node was down | No copy moves from a group that is short | The drain ends, and names that node |
| ops-6 | Removing one of two down nodes waited for `--dead-after` | The same rule | A lost node's copy goes regardless |

**Tests,** in `cluster`: `TestDrainedNodesDoNotCountOnEachOther`, `TestDrainingTheOnlyNodeWithAnAppEndsWithTheReason` and `TestANodeThatIsDrainedOfItsShardsIsNotCountedOn`.
For the last two, `TestADrainThatWaitsForADownNodeSaysSo` and `TestOneOfTwoDownNodesIsRemovedAtOnce`.
