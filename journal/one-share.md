# One lateness, one share

**Problem.** After the store was rewritten, `burst` had a p99 of 0.35 to 0.53 s where the first release had 0.10 s. The simulator was late by about as much,
so nobody knew whose lag it was. On separate machines the lag had always followed the backfill.

The runs below are cuts of `burst` and `burst/wide`: 20 s at 3,000 commits/s and 25 s at 15,000, with no kill, on seed 11, stopped with their traffic.
They used one virtual machine of 32 cores at a time. Each row is one run, and the rows did not alternate.

## Two causes

The checker now splits each commit's lag at the moment when the relay had its frame. The headline still counts both parts.

| Simulator | Nodes | Cut | p99 | Its part before the relay | After | Records/s |
|---|---|---|---|---|---|---|
| Old | Old | `burst`, three runs | 0.84, 0.34, 0.31 s | 0.71, 0.16, 0.13 | 0.44, 0.23, 0.23 | 455,000 to 503,000 |
| Pinned, with spare cores | Old | `burst`; `wide` | 0.25; 0.38 | 0.06; 0.35 | 0.21; 0.26 | 466,000; 749,000 |
| The same | One share | | 0.44; 0.51 | 0.33; 0.43 | 0.14; 0.12 | 429,000; 527,000 |
| And collecting garbage early | One share, with a bound on queueing loads | | 0.17; 0.15 | 0.11; 0.08 | 0.11; 0.09 | 435,000; 610,000 |

The simulator's stalls of 0.4 s came at 3,000 commits/s too. One that we caught fell in a garbage collection, and we infer that due commits were made to help it.

The guess had been that faster nodes spend each host's 10 s allowance at once. That was right: successive five-second counts of records alternate
between about 130,000 and 400,000 a second. The first release was too slow to do that, which had paced it by accident. Each such burst filled both sides.

- **The simulator** made hundreds of exports at once, and decoded and checked them on the feed, in the process that has to send commits on time and stamp
  their arrival. It was not pinned either, so it took the nodes' cores. Now that work gets all but three of its cores (`sim/spare`).
- **The nodes** had one real control, a pause, with seconds of dead time. When it ended, up to 256 downloads began together, and nothing slowed one that had begun. On separate machines we
  saw a node take in 100 MB/s of exports for seconds on end while it reported backfill as paused. A load that commits had waited a second for also lifted the pause for all others, and in a first load that is nearly always so.
  In a trace of such a node, seven or eight processors were busy half of the time, and the goroutines of a commit's way waited 20 to 35 ms for one at their 99th percentiles. A commit passes about ten.

## The design

| Option | Verdict |
|---|---|
| A semaphore of cores whose size follows the lag | Not built. A load holds its core while it waits for the log, so few cores starve it, and more bring the bursts back. It cannot go below one, and does nothing for a link. |
| Yield in each loop (`runtime.Gosched`), as before | Kept, but not enough. The processor takes the same goroutine back from the global queue before it polls the network. |
| One rate, in steps of a millisecond, that follows the lag | Built. Nothing is held while waiting, so there is no inversion to undo. Reading a body is a step too, and TCP holds back the host. |

The share may not grow past twice its use. Without that it would open fully while the hosts' allowances are spent, and the next burst would be as before.

The signal is the 90th percentile of each tenth of a second, over the best such value of the last 15 to 30 s. It leaves out the whole wait for an entry to close, which depends on the rate
and says nothing of load.

| Was | Is |
|---|---|
| The brake, which narrowed the window of bulk writes up to eight times | Gone. The window stays as a fixed bound. |
| The pause for lag, checked before the request, before the load and before each write | Checked only before the request. |
| Three ways to set that pause, each with a timer, and a fourth for overload | Thresholds on one `Lateness` |
| The floor of twice the lowest lag, and the low of the stream's age | One `gauge`, used twice |
| Merges yielding only in an overload | They take steps of the share too. |

The plan was to remove these one at a time. They went together, because the machine to measure on was scarce, so no part's own gain is known. The core pools, the turns for checks,
the spacing of entries and the dispatcher's slots remain. Live entries are not sorted ahead of bulk ones in the log or on the wire. Within a shard they cannot be, and between shards the steady rate keeps that queue short.

## A slow relay

In the [audit's run 24](independent-check.md#runs-24-and-25-the-final-code) every node in turn gave the stream up while the relay's machine was slow. A reader cannot tell that from a narrow link of its own.

| Option | Verdict |
|---|---|
| Open a connection with no cursor, and stay if the relay's head is near | Not built. A relay that is slow at sending has its head far ahead, for every node alike. |
| Hand over at most once | Not built. The one may be a distant node, and it would keep the stream. |
| Let the next node read the same frames for half a second, and hand over only if it is a quarter faster | Built. It also passes over distant nodes. On a relay whose own link is full, each trial takes about a quarter of a second from the reader. |

## A slow disk

A node handed over its leads only when one write took 2 s, and a disk of 50 operations a second never does that. Now the time counts from when a write was queued, and the limit is 0.5 s.
Leads move only to a node that is not stalled itself, so a disk that all share moves none. The same flag sends reads to the leaders at once, where a barrier found the lag only after 1.4 s.

## Whole runs, and what is still wrong

[earlier-figures.md](earlier-figures.md#lag-in-a-burst) has the figures. Each is one run.

**`burst/wide` gave up too much.** Its share sat near the floor for most of the bursts, with a lateness of 10 to 39 ms, where the cut had shown 2 to 9 ms and never met its share. So holding the loads back did not cure that lateness,
and its cause was not found. The usual lag is learnt at 3,000 commits/s, and may simply be too low for 15,000. A higher floor, or giving back a cut that did not help, are untried.
One run with a target of 50 ms met a very busy host and was stopped unfinished. Its share was seldom the limit, and it still loaded only about 350,000 records/s. So the wait before a download is
a suspect too: between the cut with 610,000 and these runs, hurried loads came to count as queueing, and a step's nap changed from "no core is idle" to "two goroutines are ready".

**Its timed share follows the backfill's rate.** A repo's size and its traffic both fall with its rank, so each record loaded makes about as many commits count. Four runs had 48% at 374,000 records/s, 72% at 626,000,
79% at 744,000 and 80% at 716,000. The limit of 75% is thus a limit of about 660,000 records/s, and that is why a run with a busy host had missed it.

**On three separate machines,** with two more for relays, cuts of `wide` had 12.7 s (a node lost 45% of its time to its host), then 1.9 and 5.5 s, and at last 0.17 s. In the second, a repo of 320 records reached the feed 16 s after its download.
We infer that it stood behind large loads when the share fell: it ended once no download began while any load, hurried or not, had queued for 250 ms.
Two cuts of `burst` then had 4.4 and 3.1 s, where the old nodes had 1.1 s in one. In the first, frames arrived seconds late, and the pacer saw that only half of the time. The median was over both relays, so we take it that one was late. Each now has its own, which has not been measured on machines.

**Growing from a node at its limit still fails.** The audit's first steps were played twice on separate machines, with the first node held to six cores and a faster backfill than the audit's. The greatest lag while growing was 3.6 s and **25 s**.
In the second the node carried only 13,500 commits/s after its restart, and was 4 s behind before the others started. While they joined it carried 4,000 to 7,000. Garbage collection took 30% of its profile then,
because the backlog is parsed frames on the heap, and the collector runs after a quarter's growth. Keeping the backlog unparsed is the next thing to try.

In that run the relay's process was also held to three cores for 20 s, which cost 1.4 s and never made the reader slow. So the handover has been seen only in tests.
