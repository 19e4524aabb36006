# Where the main job's time goes

## The questions

On one machine the nodes and the simulator share 32 cores and a disk, so only separate machines can tell:

1. Where does the time of `main-job.toml` go at its full size, before and after each change of the load's path?
2. Does a cluster catch up at its best rate after `ramp.toml`'s overload, and does one slow machine set everybody's pace?
3. If three nodes pass, what stops twelve from being four times as fast?

The smallest cluster for the first two has three nodes of 8 cores, 8 cores for the simulator and the checker, and three small machines for the relays.

## Method

`main-job.toml`, seed 7401: 3M repos with 56M records on 1,000 hosts, two consumers, and 240 s of 3,000 commits/s with two bursts of 15,000. Three relays each carry a third of the hosts.
Each node had a virtual machine of 8 cores. A script read `/proc` and the node's metrics each second, and took profiles of 10 s and goroutine dumps.

**Each column is one run, and the machines were not steady.** They lost up to 4.5 of their 8 cores to their hosts, their links are tunnels that use those cores, and the columns did not all have the same machines. Trust only large differences.

**The limit** is by arithmetic. Three copies of a repo cost at least 94 µs, a record 4 and a commit 78, which makes 620 s of CPU: 26 s on 24 cores, and 6 s on 96.
Each of three nodes must write the 13 GB that it keeps, which is 31 to 48 s on these disks (270 to 420 MB/s). Each of twelve writes a quarter of that. So the disk is the limit. Consumers are not counted.

## The table

| | 39da95b2, three nodes | 5f3677dc, three | 718649fe, three | 718649fe, twelve |
|---|---|---|---|---|
| **The load took** | Gave up at 963 s, with 67% | 865 s | **827 s** | **364 s** |
| The limit | 45 s | 45 s | 45 s | 11 s |
| Repos known: half, 90%, all | 136, 271, 312 s | 27, 51, 67 s | 47, 85, 95 s | 18, 38, 58 s |
| The directory's export read | About 700 s | 150 s | Not sampled | Not sampled |
| Repos loaded: half, 90%, all | 763 s, never | 498, 780, 865 s | 479, 717, 830 s | 168, 268, 368 s |
| Nodes done: half, 90%, the last | | 846, 865, 865 s | 799, 829, 829 s | 275, 318, 367 s |
| The tail, from 90% of the repos | | 85 s | 113 s | 100 s |
| A commit's lag: typical | 0.18 s | | 0.07 s | 0.08 s |
| Its slowest 1%, in the worst 10 s | 11.0 s | 1.6 s | 1.9 s | 5.3 s |
| The greatest, where 5 s is allowed | **11.7 s** | 2.2 s | 2.2 s | **5.6 s** |
| Single lookups | 186,000 | | 55,000 | 24,000 |
| CPU for a repo, all included | 7.8 ms, at half | 4.0 ms | 3.5 ms | 4.4 ms |
| Verdict | Failed | Passed | Passed | Failed on lag |

Up to the 90%, or for the first column to 790 s, a node's 8 cores and its disk were used so:

| | 39da95b2 | 5f3677dc | 718649fe | Twelve |
|---|---|---|---|---|
| Computing | 5.5 to 6.2 | 5.2 to 5.4 | 3.9 to 5.9 | 3.3 to 4.9 |
| Of that, in the kernel, tunnels included | 1.3 | 1.4 | 1.3 | 1.4 |
| Stolen | 0.4 to 1.1 | 0.8 to 1.0 | 0.3 to 1.4 | 0.2 to 3.3 |
| Idle | 1.2 to 1.8 | 1.7 to 1.8 | 1.8 to 2.8 | 1.4 to 3.5 |
| The disk was busy | 21 to 28% | 30 to 32% | 22 to 32% | 14 to 37% |
| The link brought, MB/s | 27 | 35 | 38 | 26 |
| Seconds in which loads were held back | 21 to 27% | 15 to 18% | 31 to 37% | 34 to 46% |
| Written to keep, GB | 57 for 9 | 80 for 14 | 69 for 13 | 17 for 4 |
| Most goroutines | 109,000 | 29,000 | 16,000 | 15,000 |
| Peak memory, GB | 6.7 | 3.4 | 3.3 | 2.2 |

**What they waited for.** On 39da95b2, 8,000 jobs on a node waited for a lookup, and later 33,000 to ask a relay. Now some 200 wait for a core, and 200 to 500 to ask a relay.
One of the idle cores is kept for commits. In the second run, the only one that counted it, a replica was strained for 5% of the time.

**Why the last were last.** A shard's repos are loaded by its leader, and leads move only off a node that is late or full. So the node with the most repos left ends alone.
In the last run on three, one node gave up all but three leads, and another did three times its loads. On twelve, the last node was the one with the most stolen cores, 3.3, and most others were idle from 290 s.

## What stands in the way

The machines are busy, and the profile is flat. These are shares of the CPU on three nodes, and some overlap:

| Work | 39da95b2 | 718649fe |
|---|---|---|
| The loads themselves | 14% | 21% |
| Of that, questions to relays | 3% | 5% |
| Allocating and collecting | 16% | 14% |
| System calls | 8% | 9% |
| Flushes and compactions | 8% | 8% |
| Applying entries | 6% | 6% |
| Merges of layers | 5% | 5% |
| The Raft log | 4% | 4% |
| Consumers' pages and tails | 9% | 4% |
| Signatures | 1.6% | 2.4% |

Signatures, the one part that cannot shrink, are a fortieth. No other part is over a fifth, so **no single fix halves the rest.** Seven areas were worked on at once, and none saved over an eighth of the CPU.
A small repo is still some 35 rows in each of three stores, and each is logged, flushed and compacted: 23 KB written for 4.4 kept. Halving the load takes fewer rows, which is a change of format:

1. One row for a repo until it is loaded, in place of a state with queue, owner and count rows.
2. The change log in files, as packs are. A trial of both had a replica's part at 15 to 20 µs a repo, against 114 to 124.
3. The index and small merges made once, and not on each replica.

**Under traffic three nodes load only 1,200 repos a second.** Listings, the export and the large repos that commit come first, and probably take most of those 240 s. Hosts' lists are also read 9 to 14 times over during a load.

## Twelve nodes

They are 2.3 times as fast as three, and not 4. Up to the 90% it is 2.7 times.

- **The tail** is 100 s on either, so it is over a quarter of the run on twelve.
- **Stolen cores** were a sixth of the machines, against a tenth.
- **Costs by the node,** such as idle connections and reading the stream, make a repo a quarter dearer.
- **The lag of 5.6 s** came in the first burst. Commits were late by 0.8 s on average before any node had read them, and under 60 ms after. One relay's machine then had 0.1 of 4 cores idle and 1.6 stolen, and the simulator was itself up to 1.5 s late.
  So it is probably the network's, but that is not shown. `scale/customer-billion` was to follow only a pass, and did not run.

**A first try on twelve collapsed,** and is not in the table. The nodes opened more connections than a simulated relay's machine could have files, 20,000, and so that relay failed for two minutes. The second try gave each node a limit of 6,000. The first showed three faults of the product:

- With a third of the hosts hanging, **34,000 jobs on one node waited for a socket.** Jobs that wait for a host have no bound for the node.
- After the relay's gap each load needed a lookup, since a silent directory vouches for nothing. Loads fell from 12,000 a second to 300, and stayed there.
- Meanwhile 11,000 finished downloads on a node waited for their key, and nodes had up to 150,000 goroutines.

## Catching up, and a slow node

`ramp.toml` offers up to 60,000 commits/s, and then 15,000.

| | 39da95b2 | 5f3677dc | 4116ff00 |
|---|---|---|---|
| The best rate, a second | 30,000 | 40,000 | 35,000 |
| While catching up | 16,000 to 22,000 | 22,000 to 27,000 | 20,000 to 27,000 |
| Most that a node took in, MB/s | 381 | 471 | 241 |
| Cores stolen, of 24 | 2 to 6 | 3 to 5 | 5 to 8 |
| Greatest lag | 118 s | 47 s | 53 s |

So catching up still misses 80% of the best rate. In the last run it follows the stolen cores, but no run on steady machines shows that.

In `slow-node.toml` on 4116ff00, one node was stopped for two thirds of the time. No timed commit was over 1.2 s late. After 170 s the cluster had loaded 60% of what it had without the fault, and the whole load ran at 69% of that rate.
The slow node kept its leads for 50 s, and loaded almost nothing meanwhile. The run without the fault had a node with stolen cores too, which flatters both shares.

## Against the releases, on one quiet machine

Three runs of each build in turn on 32 cores, with one simulator and a new seed for each pair.

| `one-machine.toml` | d3119853 | 8b7a67bf | Wanted |
|---|---|---|---|
| Time to load, s | 196, 179, 179 | **164, 159, 160** | 90 |
| Half of the repos | 141, 128, 123 | 101, 99, 97 | |
| 90% | 184, 168, 167 | 151, 147, 145 | |
| CPU for a record, µs | 168, 153, 150 | 128, 125, 125 | |
| p99 lag in the worst 10 s | 0.45, 0.35, 0.33 | 0.20, 0.14, 0.21 | No worse |
| Commits timed | 62% | 86% | |
| Lookups | 37,000 to 39,000 | 4,400 to 4,700 | |
| Peak memory, GB | 2.8 to 2.9 | 2.0 to 2.1 | No more |

**Half of the time is missed: it is 0.88.** The nodes use 17.5 of their 24 cores, so even all 24 would need 116 s. The first 30 s are slower than before, with 4 to 5% loaded against 7 to 10, since keys go first. 886c3343 took 107 to 118 s in an earlier series.

| `cost.sh` and `load.sh` | 886c3343 | cbfdeb8c |
|---|---|---|
| CPU for a commit, µs | 318, 330, 308 | **397, 431, 415** |
| Bytes written for one, KB | 8.6, 8.8, 9.2 | **11.3, 12.9, 12.5** |
| From reading it to applying it, ms | 18, 19, 18 | 13, 14, 13 |
| Repos of real sizes: thousand records a second | 818, 934, 996 | 931, 933, 810 |
| CPU for a record, µs | 17.0, 14.2, 12.7 | 16.3, 16.5, 17.3 |
| Bytes written for one | 349, 329, 328 | 202, 202, 213 |
| Bytes kept | 162, 156, 155 | 185, 183, 195 |

The host was busy in five of those six runs. **A commit still costs 1.3 times the CPU,** as it did before this work (393 to 449 µs).
[A model on four cores](a-commit-against-the-release.md) had promised 1.0 to 1.1, so its gains do not carry over to 15,000 a second on 24, or something else took them. That is not traced: profile both builds at this size first.

| `burst/wide` | d3119853 | aa955d97 |
|---|---|---|
| Commits timed, where 75% must be | 52, 45, 51% | **64, 60, 61%** |
| Thousand records a second under traffic | 414, 378, 414 | 479, 455, 463 |
| p99 lag in the worst 10 s | 0.10, 0.26, 0.11 | **0.25, 0.30, 0.23** |
| The same while a node is killed | 0.22, 0.25, 0.23 | 0.20, 0.47, 0.16 |
| Peak memory, GB | 2.7, 1.8, 2.0 | 2.9, 2.6, 2.8 |
| Seconds that the cores waited for their host | 3, 91, 3 | 26, 64, 56 |

All six runs fail, on the first row alone. The p99 is higher in each pair. That may be the busy host, which also gave the release 0.26 s, or the gate, which now allows 20 ms of scheduler latency where it allowed 2. A run with `targetLatency` at 8 ms would tell.
