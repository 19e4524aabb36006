# Placement: a stored target, stateless steps, and nothing on the data path

## Shape

The meta group stores one row: members, and the nodes that each shard should be on. Its leader surveys and plans. Each shard's own leader
compares its Raft members with the target and takes one step at a time. Neither keeps any record of a move in progress, so a
failover of either has nothing to resume. Who leads is not stored at all: it changes too often, and replicas know it first.

The rival, not built, was to store no target and have the controller order each step. Then deleting a leftover replica has no stable fact to
rest on, and a node that has just started cannot route until the controller has called.

Both decisions are pure functions, and `plan_test.go` drives them through random histories of joins, wipes, deaths, drains and removals,
checking at every step that no good copy and no majority is lost. Its first run failed on at least 10 of 150 seeds: a removal never finished
when the only node that could take over was draining. A draining node is now the last resort where a copy is at stake. 3,000 seeds then passed.

## Smaller decisions

- **A ring for the first placement.** Neighbours share groups, so with 64 nodes each talks Raft to a handful of peers and not to 24. The price is that
  a lost node's leads fall on those few. The first ring gave the remainder of shards to adjacent nodes, and was born unbalanced at 12 nodes (15 to 18 replicas each).
- **Demote when there is no replacement.** In a cluster of three a dead voter cannot be replaced, and while it is a voter any restart waits for it.
  As a learner it blocks nothing, and can still catch up from the log.
- **Old apps yield rather than refuse.** A node that may never lead stalls its group when it alone has the longest log. So it may win, and passes the lead on
  before the engine sees it. Apps travel in the first greeting, since the controller's word comes after the first election.
- **Readiness was on the data path.** A node without a replica of some shard learnt of its leader only from the controller. With the meta group down, every node of a large cluster would have
  gone unready after 5 s and been dropped by its load balancer, while able to answer. A node that is not surveyed now surveys for itself.

## Costs

On one shared 32-core machine, over loopback. In-process rows are three runs of `BenchmarkIdle`, with no engine and in-memory disks.

| Cluster | Load average | Balanced in | Idle CPU, all nodes | Memory a node |
|---|---|---|---|---|
| 1 node, 64 shards | 20 to 35 | 0.12 s | 0.015 cores | 4 to 5 MB heap and stacks |
| 3 nodes, 64 shards | 70 to 80 | 1.3 s | 0.05 to 0.06 cores | 4 to 5 MB |
| 64 nodes, 256 shards | 20 to 35 | 3.5 to 4.6 s | 1.3 cores | 12 MB |
| the same, later | 70 to 80 | 5.1 to 7.3 s | 0.8 to 1.2 cores | 12 to 13 MB |
| 64 `larkfeed` processes on real disks, 256 shards, 200 repos, quiet stream (one run) | 20, rising to 79 | 3.8 s | 3.1 cores | 110 MiB resident |

In the last row a count over all 256 shards took 23 to 42 ms.

One walk through the procedures with `larkfeed` processes (1.3M records, 500 commits/s, a 206 MB backup): one node to three in 7.5 s, a fourth in 7.0 s, a wiped
node rebuilt in about 7 s, a removal in 3.7 s, a backup in 1.5 s, and a restore onto three nodes in 6.5 s, with the same counts as before it.

Surveys go from one node to the rest, four times a second. All-to-all pings at that rate would be 16,000 calls a second at 64 nodes, and the surveys are 256.
Forming is all-to-all once: about 4,000 TLS handshakes.

`TestNoWriteIsLostWhateverHappensToMembers` (stops, power cuts, wipes, old disks and isolation, with nodes joining meanwhile) passed 128 seeds of 8 faults, and 24 more
under the race detector. It strikes one node at a time and checks only that every acknowledged write is counted.

## Leads must move while replicas are still arriving

The independent check grew one slow node to five at 15,000 commits/s and saw 38 s of lag. That node stayed at 89% CPU for 40 s while the new ones
idled at 15 to 50%. A node got leads only after a second with every replica caught up, a rule meant for one that has restarted. But during growth
eight replicas are always on their way to each new node, so the old one kept all 64 leads, and sent every snapshot, until the end. Replicas that do not
vote yet no longer count against a node. The same timeline, with the same first machine and another seed, then gave 1.7 s: one run each.

Slowing snapshots while live lag is high was the other cure. It was not built: it puts off the relief, and backfill keeps lag near that line, so it would slow every rebuild.
