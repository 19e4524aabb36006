# Dispatch: slots, and who may hold one

The queue is rows in Pebble. For each host and class, memory has a place in each shard and the next few
DIDs. A job costs 3.8-4.2 µs with 300 hosts and 4.5 µs with 30,000 hosts and 40M queued repos, in 89 MB
(`BenchmarkDispatch`, four cores of a shared machine, three runs; the rows are made up, so Pebble's reads
are not in the figure).

The hard part is one bound that must do two opposite things. When storage is behind, downloads must stop.
When a host hangs, they must not.

- If a job holds its slot throughout, a few hundred hung or paused hosts stop the node.
- If it holds one only after its download, a thousand hosts all start at once and their exports pile up.

So a job holds its slot for its first 50 ms and again after its download. A job that has waited longer for
its permit is turned back if the node has filled meanwhile. In the tests, a good host does exactly as much
beside 200 hung and 200 paused hosts as alone.

We first had one pool for everything but repairs, and gave three turns in four to the host with the longest
way to go. Turns are no use when no slot is free, and slots return by force when downloads end. In the first
`stampede` runs, at a load average above 100 on 32 cores, the big host was used to 94.5-95.0%. We put that
down to the thousand small hosts' start, without a request log to prove it, and gave long hosts their own
pool. Its test shows the effect in isolation.

## Scenario runs

Three nodes with Larkfeed and `--gomaxprocs 4` (8 for the later `real-shape` runs), unpinned, on 32 shared
cores with load averages of 30 to 140. Every full-size run is listed. The limits are 95%, 0.5%, 10 s and 5 s. Use
can pass 100% because the last window is spent early.

| Scenario, seed | Big host used | Refused | Small hosts late by | Slowest repair | Note |
|---|---|---|---|---|---|
| `stampede` 1 | 95.0% (just under) | 0.17% | 22.0 s | 1.2 s | one pool; seven runs at once |
| `changing` 1 | 95.0% (just under) | 0.18% | 22.7 s | 2.3 s | the same |
| `misadvertised` 1 | 94.5% | 0.22% | 20.1 s | 1.3 s | the same |
| `no-headers` 1 | 82.4% | 0.24% | 26.3 s | 7.3 s | the same; see [host-budgets](host-budgets.md) |
| `stampede` 2 | 99.5% | 0.20% | 7.7 s | 0.8 s | one pool |
| `no-headers` 2 | 98.6% | 0.24% | 7.7 s | 0.8 s | one pool |
| `changing` 3 | 103.5% | 0.32% | 10.9 s | 1.5 s | |
| `misadvertised` 3 | 99.4% | 0.21% | 11.6 s | 0.9 s | |
| `no-headers` 3 | 98.3% | 0.18% | 10.3 s | 0.9 s | |
| `real-shape` 3 | 89.9% | 0 | 11.6 s | 2.3 s | the nodes were the bottleneck |
| `stampede` 4 | 99.4% | 0.28% | 3.9 s | 1.1 s | from here, a first owner waits out no lease |
| `changing` 4 | 103.7% | 0.32% | 4.6 s | 1.0 s | |
| `no-headers` 6 | 97.0% | 0.19% | 6.0 s | 1.7 s | |
| `misadvertised` 6 | 91.7% | 0.11% | 9.9 s | 8.1 s | a refusal heard late; fixed |
| `real-shape` 6 | 95.9% | 0 | 16.4 s | 2.8 s | load average 140 |
| `misadvertised` 7 | 99.4% | 0.15% | 5.4 s | 1.0 s | |
| `real-shape` 7 | 198% | 0 | 7.6 s | 1.2 s | the whole load fits in one five-minute window |

Share of live commits whose repo was loaded, in `stampede` 4:

| Seconds | 0-10 | 10-20 | 50-60 | 100-110 | 160-170 |
|---|---|---|---|---|---|
| Busy repos first | 74% | 98% | 98% | 100% | 100% |
| In listing order | 26% | 37% | 53% | 73% | 99% |

## A distant host

A window of 64 gave a host 200 ms away 307 requests/s of the 2,000 that it allowed. A higher cap alone would also pile downloads on a host that is
slow because of us. So past 64 the window grows only while most downloads take under twice the fastest. The same host now gives 1,940 (one run each, one node, three
shared cores). I first let the fastest creep up to follow a changing path. It followed our own load instead, and a host that slowed under load got 245 downloads at once.
