# Testing the live pool, the scheduler and the planner of leads

An independent, model-run test. The real programs ran on four shared cores, mostly as three nodes of one core each.
Each scene ran once, so the times are rough.

## Found

| What | Cause | State |
|---|---|---|
| The drill reported Tap events out of order: 496 in one run of `gray`, 96 in ours. | The judge. It was older than Tap's holds, which let a repo's other records pass a held event. 59 of our 96 had waited for a hold. The other 37 came again under new ids after an erasure, up to 64 s later, since a hold keeps the saved position. | Fixed. A passed event needs an earlier one of its record a minute before, and never goes behind a later one of its record. Renumbered repeats get a hold's time more. Our record passes that rule. `judge.TestOnlyAHeldEventIsPassedAndOnlyByOtherRecords` |
| That run ended with 648 repos and 1,414 counts unmatched. | The hosts' limits stretch the backfill over the whole timeline, 370 s, and the run was cut at 165 s. | No bug. With limits for its own length, our run matched everything. The first record is gone, so its cause is inferred. |
| A node that stays slow got all its leads back every 80 s, and fell up to 11 s behind (in the planner's model). | With few leads it looked calm. The test had been eased to allow a move a minute. | Fixed. It stays relieved while the leads that it had would fill its cores, and the test allows no move again. The estimate is linear, so a follower's work can keep a mended node relieved for longer. |
| On one core, an app that sleeps 10 ms got 400 of 1,200 commits a second, at 0.4 cores. | The pool looked at the run queue just as the sleepers' timers had filled it. | Fixed: it yields twice first. 5,000 such tasks took 25 s, and 3,000 now take 0.6 s. One yield was too few, since a worker that has slept yields too. Tasks that only compute still get one worker a core. Not run again on a node. `sched.TestAPoolGrowsForTasksThatSleepOnAnIdleCore` |
| Behind a backlog the scheduler could take a full node for an idle one, and lift its limits. | Only a batch's last frame counted as a commit arriving, and batches then take seconds. | Fixed: every 16th counts. Found by reading; its gain is not measured. `shard.TestOtherWorkYieldsAllThroughALongBatch` |
| `TestUnhiddenBacklogSeeds` failed. | It checked the pacer's share, which is gone. | That check is deleted. New commits now begin before the order, so that they meet the catch-up. |

## Open

- **A full node was found unfit.** Three nodes of one core got 7,000 commits/s, and applied about 5,000. During a backup one came back with an empty disk. Another then "stopped applying commits", and gave all its leads away.
  The cluster applied 400 to 600 a second for a while, and a minute later its leads were still 55, 8 and 4, since no node had cores to spare. Not traced, and not run again since the fix of long batches.
- **Floors add up to 2.7 cores on any node of four or fewer.** So on one or two cores live commits need not go first. A backup and an erasure halved the rate above.
- **`unhide` can hold the stream's cursor.** After 40 s of hiding at 2,000 commits/s the oldest event waited 12 s, and a lead moved. Other hosts' commits were at most 0.7 s late. Up to four repos a shard stand still while their pages wait among the chores, and a catch-up takes no room in the log.
  We tried a bound of one page in hand for each core. Its one run shared the cores with a compiler, and was worse (36 s, and 11 s for other hosts), so it was dropped.
- **`unhide` can cost fetches.** About 300 were made for 700 repos, and `TestUnhiddenBacklogSeeds` fails on "new commits are no gap" with seeds 4, 5 and 6 of the first nine. It plays only seed 1 by default.
  Our guess: an `ActiveOnly` app gets the repo back before its inbox is read, so a new commit or a listing's row looks like a gap meanwhile. Counting that time as part of the catch-up (in `joinsBacklog` and `wake`) mended seeds 4 and 6, but not 5. It is not in yet, since the engine's tests had not run on it.
- In our run of `gray --steps cpu`, with five nodes on four cores, 97 commits took 5 to 7 s.

## What held

- An app that hangs on a fifth of the repos: once the backlog of the scene before had gone, the others were at most 0.6 s late. So they were with one that panics. The node stopped in 0.7 s with hundreds of calls hanging, which heeded their context.
- Under the overload above, `hide` took 0.5 s, an erasure 32 s, a backup 45 s, and the empty node's rebuild 23 s. Nodes stopped in about a second.
- Reading found no cycle among pool workers, places and the log's window. An app that hangs in a snapshot keeps its place, as it did before, so a few of those stop a node's loads or repairs.

**Not tried:** crowds of history readers or queries, nodes of two cores alone, the end of a repair or a merge under overload, a mixed cluster, and half-broken nodes other than a starved one.
