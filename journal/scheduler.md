# One scheduler: idle cores by the millisecond, and little in front of the log

This replaces [pacing](pacing.md) and [one share](one-share.md). Its rule for cores has [changed since](the-gate-by-measured-time.md).

## The problem

Package `pace` measured how late commits were, and steered one share for bulk work by that. Feedback acts once commits are late, so it cannot hold a p99.
It also took the best lag of the last half minute for usual, so a lasting overload gave bulk work twice the node's cores. Around it had grown six pools of cores, two rations of reads,
a pause for merges and a rate for snapshots, each with its own idea of overload. Traces of 886c3343 showed two causes of lag beside a load: Go's run queue always, and the disk in spells.

## The design

| Resource | Rule | Why so |
|---|---|---|
| Cores | Work asks for each millisecond, and gets it if the runtime counts fewer busy goroutines than a limit. | The count needs no bookkeeping: work that blocks is not in it, and all that never asks is, so live work, Raft and the collector go first. |
| The limit | At most the cores less one. It falls by a tenth each 100 ms in which p99 scheduler latency is over 2 ms, to a quarter of the cores. | Go polls the network at once only with an idle core. The count misses calls into C and other programs. |
| Classes | Weights divide the idle steps. Floors are paid whatever the count. Within a class the oldest goes first, and each step makes it 8 ms younger. | Sharing among 256 loads makes each one's commits wait for all. |
| Disk | Tables are sent with `sync_file_range`, 2 MB at once for the node, and down to 256 KB while syncs are slow. It [counts bytes](the-slower-load.md), and no longer turns. | A sync waits for all that is in the device's queue. |
| Log | A window of bytes, a third as large while commits come, and down to an eighth of that while syncs are slow. | Flushes, compactions and merges all follow from it. |
| Link | Rates for loads and snapshots, steered by the stream's age. | The queue is in a router. This one stays relative, since clocks differ. |

It stores and serves nothing, so hiding, erasure, backups and upgrades are not affected. The status keeps its four fields under `pace`, since older nodes read them.
It needs no rights. Off Linux, tables go to the disk as before. In virtual time it runs unchanged: a step never ends there, and a waiter is served once the bubble is idle.

## The runs

`burst/wide` was cut to 15 s at 3,000 commits/s and 25 s at 15,000, with no kill, on 32 quiet cores. All builds had one simulator and seed. **Each figure is one run.**
Machines A and B were alike, but B's host was busier. B's disk took 2.6 GB/s for about 7 GB, and then 560 MB/s, so a run met its limit in spells. The cap is a cgroup's, on the three nodes together.

| Machine | Build | p99, worst 10 s | Thousand records/s |
|---|---|---|---|
| A | 886c3343 | 0.126 s | 697 |
| A | Steps and turns at the disk, with the old window | 0.282 s, all in one slow spell | 724 |
| A | Steps alone | 0.095 s | 723 |
| A | Steps, turns, and 3/8 of the window | **0.084 s** | 756 |
| A | Idle threads in place of steps, with the old window | 0.61 s, also in a slow spell | 732 |
| B | Steps, turns, the steered window and the live pool | **0.209 s** | 554 |
| B | The same with idle threads | 0.388 s | 661 |
| B, a quota of 8 cores a node | Steps: 3 of 1,544 periods throttled | **0.157 s** | 690 |
| B, the same quota | Idle threads: 529 of 1,544 throttled | 0.589 s | 750 |
| B, writes capped at 400 MB/s | 886c3343 | 0.665 s | 393 |
| B, capped | Steps alone | 0.828 s | 391 |
| B, capped | Steps, turns and the steered window | **0.292 s** | 389 |
| B, capped | With a window that falls twice as far and recovers ten times as slowly | 0.315 s, but 0.051 s at the median against 0.077 | 322 |
| B, capped | With a rate for tables' bytes | 0.268 s | 253 |
| B | With that rate | 0.200 s | 555 |

With a disk that keeps up, 886c3343 was far better than the 0.56 to 0.68 s that it had shown with its own simulator. So most of that figure was the disk and the simulator, and not the cores as we had guessed.
Steps alone make a slow disk worse, since nothing then slows the load. Turns and the window were not measured apart under the cap.

Three changes came after these runs: the 256 KB after a slow sync, the window's slower recovery, and its markup for hurried loads. They follow from the traces, where a throttled disk took 1.8 ms for each megabyte on its way,
and hurried loads took more of the log the slower the disk was. No run measures them alone.

## What lost

**Threads of idle priority** ([the patch](scheduler-kernel.patch); set `SCHED_KERNEL=1`). Downloads, loads and merges ran on a pool of `SCHED_IDLE` threads, since an ordinary user cannot raise a thread again, with 2.5 times the `GOMAXPROCS` so that starved threads hold no P that live work needs.
It loaded 1 to 19% more, and lost on lag in all three pairs, though slow spells of the disk blur each.

- The collector's longest pause in each 5 s was 8 to 34 ms, against 1 to 8 with steps, and up to 84 ms under a quota. A starved thread is slow to reach a safe point.
- A commit's wait for a core had a mean of up to 12 ms against 5, and 20 ms under a quota, which idle threads spend like any other.
- It has no floors, cannot reach Pebble's compactions, and does nothing on macOS.

The greater `GOMAXPROCS` also shortens the spacing of entries and widens the collector, and we did not separate that. A child process would spare the pauses but not the quota, and every record would cross a pipe. It was not built.

**A rate for tables' bytes** ([the sketch](scheduler-byte-rate.patch)), cut by a fifth at each sync over 30 ms. It fell to its floor, and the load then went in bursts, between full memtables. It cost a third of the load for a tenth of the lag.

## Millions of small repos

Profiles of `first-load/millions` show that in its first minutes the loads themselves are under a sixth of the CPU. The rest is listings, the directory's export, applying their rows, compactions and the consumer's pages.
Listings and the export took no part in the share. They paused for two seconds a page at most, and only once commits were 100 ms late. On a starved node, a traced build that kept those two seconds had 5,000 to 9,000 goroutines, and a p99 scheduler latency of up to 30 to 80 ms.

One node and the simulator on four busy cores, with 1M repos, for about a minute:

| Build | p99 | Commits timed | Repos loaded a second |
|---|---|---|---|
| 886c3343 | 1.34 s | 57% | 38 |
| Listings in the class of loads, one step a page | 0.40 s | 22% | 4 |
| A class for listings | 0.39 s | 74% | 110 |
| A step for each 32 rows, and no way out after two seconds | 0.31 s | 28% | 9 |
| Each such step at the back of the queue | 0.34 s | 70% | 140 |

Twice the oldest-first rule starved the loads, when something long stood in their class. At full size only the second row's design ran, for 170 s and 1M of the 4M repos: p99 was 0.098 s, and the slowest commit 0.19 s.
The consumer's node loaded a ninth as fast as another meanwhile, since a seventh of the cluster's CPU went to seeks in the change logs there. **The 10 s of 886c3343 were not reproduced at full size,** so the cause above is shown only on the small run.

## A huge repo's repair

It has the greatest weight, so it no longer shares cores evenly with loads. Its held copy is now unpacked, hashed and compared on three goroutines: one comparison of 600,000 records took 0.49 to 0.72 s against 0.80 to 0.94, on busy cores.
The apps still get a change on one goroutine, and a large difference is still computed once for the log and once for each app. The 69 s after a failover were not measured again.

## A flood of searches

One node of two cores, with 1,500 commits/s and 256 connections of searches that take about 0.1 s each, had a p99 lag of 2.1 and 5.5 s, against 0.22 and 0.33 on 886c3343. Hardly a search was answered by either.
We guessed that long reads, which take no steps within a shard, had widened the reads' turns. Fewer turns while scheduler latency is over 20 ms gave 2.0 and 3.3 s, so that was not it, though the bound stays.
The cause was the live pool's yield after each millisecond, which put it behind goroutines that keep a core for ten. Without it the lag was 0.24 and 0.38 s. Yielding only while the pool fills all cores gave 3.6 s.
So workers now yield only on a node of one core. What that does to Raft in an overload has not been measured.

## What is left of the old controls

The queue that refuses reads (`query/turns.go`) and the line for strangers (`server/turns.go`) refuse work at entry, and stay. So do strain, the dispatcher's slots and the scrub's rate, which bound disk and memory.
A follower applies loads without steps, since its log is in order. A merge steps only each 8,192 rows, so it gets about three times its floor.
