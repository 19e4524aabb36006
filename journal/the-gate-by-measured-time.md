# The gate: measured time, small floors, and no idle cores

This changes the rule for cores in [the scheduler](scheduler.md).

## The problem

A review of d3119853 found that steps cost 1 ms however long they ran, that the floors added up to two thirds of the cores (2.7 cores on a node of two), and that waiters polled.
The main job on 39da95b2, on three machines of 8 cores, was sampled each second while commits flowed:

| Node | Median limit | Share of the time at its least, 2 | Cores of steps | Idle cores |
|---|---|---|---|---|
| The quick one | 7 | 3% | 1.4 | 3.2 |
| Two slower ones | 2; 2.6 | 63; 36% | 1.1 | 1.4; 1.7 |

So the gate wasted up to a core and a half on the nodes that set the pace. It did not cause the quick node's idle cores, whose loads waited for lookups.
We first misread the cluster's status as each node's own, and took the limit to be 2 everywhere. One commit's message still says so.

The limit fell whenever one goroutine in a hundred waited 2 ms. At a limit of 2 that figure was still 3 to 59 ms. Bursts of work that takes no steps cause it, so the limit could not cure what it steered by.

## What changed

| Change | What it gains by itself |
|---|---|
| Those who wait out a strain sleep in the gate. One timer looks at 256 of them each 10 ms, and they leave by steps. | 6,000 waiters cost 26,000 looks a second and no wake-up, against 300,000 of each. By count, in a test. |
| The queues are heaps. | A waiter that joins or gives up no longer moves or searches the whole queue. Not timed. |
| A step costs its time, up to 10 ms, less the waits that `Idled` is told of. | In the model, steps of 3 ms get their floor, and not three times that. |
| The floors are a quarter of the real cores. | Under a backlog, bulk work took up to 0.89 of 8 cores on 39da95b2. So the gain is small there, and large on two cores. Not measured alone. |
| The limit falls from a wait of 20 ms. | See below. |
| Merges have all cores but one, unless commits are late. | It replaces their bypass, for a slow node whose merges hold up all loads. Not measured alone. |
| A follower sees in the headers that it applies that commits flow. | A node that leads nothing has a limit at all. It decodes four headers a second for each shard. |
| A live task costs its time, up to 100 ms. | In the model, commits keep their share of the pool beside pages of 16 ms. |
| Matching rows take steps, and `Crowded` is gone. | None that could be measured. See the flood. |

Wall time overcharges a step that waits for the disk. A thread's CPU clock would not, but a goroutine changes threads, and virtual runs would no longer repeat. It was not built.

## The limit

One node on 3 cores of a crowded machine loaded repos of real sizes beside 1,000 and then 3,000 commits/s. The builds alternated, and differed in this constant alone. Their least limit was still 1.

| The limit falls from | Thousand records/s beside the stream | p99 lag, worst 10 s |
|---|---|---|
| 2 ms | 57; 34; 34 | 0.06; 0.08; 0.08 s |
| 20 ms | 94; 50; 79 | 0.07; 0.19; 0.08 s |

In the main job on 5f3677dc, which has many other changes too, the median limit was 7 on all three nodes, and never 2. Steps had 1.5 to 1.9 cores, and the gate itself took 0.2% of a node's CPU.
Two cores stayed idle beside the stream, against about 1.5 without one, when the limit is twice the cores. So the gate now explains about half a core of that.

**A limit of 1 deals almost nothing.** The thread that Go wakes beside the dealer looks for work, and the runtime counts it as running. That is by reading, and explains the 2 ms row too. Large floors had hidden it, and the small ones all but stopped a load on two cores.
Small repos beside 800 commits/s, on one node of 2 cores:

| Variant | Records/s beside the stream | p99 lag |
|---|---|---|
| Small floors, a limit of 1 | 190; 200 | 0.07; 0.05 s |
| Floors eight times as large unless commits are late | 1,300; 1,900 | 0.09; 0.05 s |
| **Small floors, a limit of 2** | 9,500; 8,300; 5,100 | 0.05; 0.07; 0.07 s |

## Reads cannot have a small floor

One node on 3 cores of a crowded machine, with 1,000 commits/s. Each cell has all its runs.

| Reads' floor | Posts counted a second, of 150,000 asked for | Searches a second, of 3,000 | p99 lag in that flood |
|---|---|---|---|
| 1 core (39da95b2) | 47,000; 25,000 | 416; 346 | 0.13; 0.14 s |
| 0.28 cores | 13,000 | 189 | 0.13 s |
| 1.5 cores, and 0.28 while commits are late | 27,000; 46,000 | 432; 682 | 0.22; 0.13 s |

Before the floods, one run of the first row and one of the last had a p99 of 0.5 to 0.6 s, which is untraced.

We had not seen that requests fill the cores by themselves, also those that are refused. The gate takes them for live work, and starves the reads that were admitted.
So the pool tells the gate when a commit has waited 100 ms, and only then is the floor small.

For the same reason the reads' queue (`query/turns.go`) and the line for strangers (`server/turns.go`) were not merged into the gate. They bound the requests in hand, which a count of busy goroutines cannot, and no run at full size was at hand to check a replacement.

## The flood

The 3.2 s of d3119853 did not show on 39da95b2: lag was 0.13 s on one node, and 0.11 s on three that shared four cores. `serve.toml` had passed with 0.16 s before. So the steps in matching rows close a gap that was found by reading, and cure nothing that was seen.

## The pool's workers queue for one shard

In `ramp.toml` on 39da95b2, the pool of a node that was 10 s behind used 1.8 cores of its 7. The dumps showed up to five workers at `entry.Log.Submit`, since the oldest tasks of a backlog are all one shard's.
[A patch](pool-by-shard.patch) gives a shard a second worker only if no other has a task. **It lost on four shared cores:** a backlog of 150,000 commits took 8.4, 9.1 and 9.2 s, against 5.8, 8.0 and 8.1.
Rounds of eight repos had come in between, and may have taken most of the contention. Four workers may also be too few to show it.

In the ramp on 5f3677dc, without the patch, nodes that were catching up had about one idle core each, and applied 22,000 to 27,000 commits/s against a best of 38,000. The patch has not run at that size, nor has `overload.toml` with any of these changes.
