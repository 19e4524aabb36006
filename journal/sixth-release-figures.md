# The sixth release's figures, run by run

**Method.** Each comparison had a fresh virtual machine of 32 AMD EPYC cores, with libsecp256k1 and nothing else running. The builds ran in turn, the older first, with no warm-up and one seed for each pair.
Both had the newer build's `atsim`, scenarios and scripts, and each its own Larkfeed. No run was repeated or left out. *Host wait* is how long the machine's cores waited for their host, in all.

`serve/deep` ran on dddb17a0. `burst/wide`, `load.sh` and `cost.sh` ran on be5e1176, which had the elections' favourites (91ccd2b5). Those were then reverted, and matter only at a restart.

## `burst/wide`

Seeds 7201 to 7203. **All six runs failed,** each only on `timed_share`. All reached their final checks, and no answer was wrong.

| | be5e1176 | 886c3343 | Ratio |
|---|---|---|---|
| Host wait, s | 135, 3, 26 | 312, 64, 3 | |
| p99 lag in the worst 10 s | **1.205**, 0.130, 0.097 | 0.959, 0.627, 0.454 | **1.26**, 0.21, 0.21 |
| The next worst window | 0.294, 0.088, 0.090 | 0.677, 0.598, 0.372 | |
| p99 while a node is killed | 0.284, 0.257, 0.278 | 0.422, 0.409, 0.624 | **0.67, 0.63**, 0.44 |
| Greatest lag | 1.31, 0.77, 0.17 | 1.32, 0.76, 0.64 | |
| The same while a node is killed | 0.40, 0.39, 0.40 | 0.59, 0.55, 0.83 | |
| Median lag, ms | 36, 34, 36 | 70, 90, 64 | |
| Thousand records a second under traffic | 387, 432, 424 | 460, 534, 590 | **0.84, 0.81, 0.72** |
| The same over the whole load of 81M | 374, 389, 381 | 452, 518, 575 | |
| Commits timed, % | 52, 55, 57 | 56, 63, 70 | |
| CPU for a record with the commits', µs | 35.1, 34.0, 37.5 | 30.6, 26.9, 25.1 | |
| Bytes kept for a record | 208, 206, 206 | 165, 164, 163 | |
| Peak memory, GB | 2.7, 2.2, 2.6 | 2.3, 2.0, 2.4 | |
| The simulator's p99 lateness, ms | 15, 12, 14 | 18, 12, 14 | |

The aims were a third of the old p99, half of it while a node is killed, and a load that is no slower. They were met in two pairs, in one, and in none. The goal of 0.1 s was met once.
The 1.2 s came between 49 and 59 s, before the kill. The host was busy in that pair, but the simulator kept its schedule, and **the stall was not traced.** The second run had one of 0.77 s on a quiet host.

## `burst`, against the baseline

Seeds 7401 to 7403, on 965f6c4c, after the revert. Its three runs passed every check. The baseline was built with `-tags libsecp256k1`.
**The baseline's runs were cut by `--deadline 120s`,** to save time, with 21 to 32% of the repos loaded. So they failed, had no final checks, and their lags are lower bounds. The traffic had ended 40 s or so before.
It could not have passed those checks: in a small trial it had no `/larkfeed/followed`, and one count of likes was 2 where today's checker wants 1.

| | 965f6c4c | bcf7145 |
|---|---|---|
| Host wait, s | 204, 39, 10 | 297, 114, 8 |
| p99 lag in the worst 10 s | 0.099, 0.074, 0.086 | 37.4, 39.3, 41.0 |
| Greatest lag | 0.16, 0.13, 0.15 | 41.2, 43.6, 43.1 |
| p99 while a node is killed | **0.266**, 0.113, 0.111 | 86.3, 84.3, 80.0 |
| Median lag, ms | 34, 29, 33 | 38, 33, 33 |
| Thousand records a second under traffic | 391, 391, 392 | 106, 120, 148 |
| Commits timed, % | 95, 97, 97 | 73, 78, 88 |
| Peak memory, GB | 1.5, 1.5, 1.5 | 5.4, 4.4, 4.7 |

The hosts' limits set the new build's rate of loading. As [before](baseline.md), the baseline's lag is in its tail, and its median is as good.

## `serve/deep`

Seeds 7101 to 7103, with 36M to 37M records. All six runs passed. The new build had 4.8M to 6.4M claims judged in a run, and the old 0.2M. Host wait was 2 to 15 s.
Rates are requests a second with a p99 of 50 ms, and in brackets the most at any. The old build skipped the reads that it lacks.

| | dddb17a0 | 886c3343 |
|---|---|---|
| Hot counts | 5,920, 7,611, 7,611 (8,643, 8,373, 10,413) | 200, 200, 200 (500, 470, 453) |
| Cold counts | 6,789, 4,800, 4,800 (8,505, 8,556, 8,421) | 0, 75, 0 (101, 195, 97) |
| Likers | 800, 800, 800 (1,600) | 0 (25) |
| Common words | 800, 800, 566 (1,600, 1,600, 1,469) | 0 (25) |
| Rare words | 476, 476, 800 (1,475, 1,600, 1,600) | 0 (25) |
| `record_batches` | 0 (20) | 0 (20) |
| Its median at the lowest rate tried, ms | 46, 53, 52 | 142, 123, 118 |
| Its p99 there, ms | 73, 78, 101 | 158, 127, 142 |
| Blocks for cold counts | 0, 0, 1 | 1,164, 1,021, 1,041 |
| Blocks for likers and words | 1 to 35 | 3,597 to 5,039 |
| Thousand records loaded a second | 678, 717, 713 | 694, 703, 693 |
| µs a record, to the load's end | 23.5, 22.5, 21.6 | 20.3, 18.2, 18.1 |
| The same, until rest | 24.6, 23.6, 22.9 | 20.4, 18.3, 18.2 |
| Bytes kept for a record | 212, 219, 224 | 176, 178, 176 |
| Data over memory | 5.3, 5.3, 5.3 | 5.0, 4.9, 4.9 |
| Memory, GB | 1.46, 1.62, 1.70 | 1.26, 1.26, 1.24 |
| Median lag, ms | 28, 28, 29 | 43, 44, 43 |
| p99 lag with no reads, ms | 41, 38, 39 | 62, 62, 61 |
| p99 lag in the timed reads, ms | 43 to 220 | 65 to 90 |
| The worst p99, just after the restart, s | **1.63, 2.16**, 1.22 | 1.26, 1.88, 1.52 |

Ten times the counts and likers, and five times the searches, are met in each pair, though 25 is the lowest rate tried. CPU is 1.21, 1.28 and 1.25 times, and bytes are 1.21, 1.23 and 1.27 times, where 1.4 is the limit.
**Lag just after the restart is worse in two pairs.** The third run's 1.22 s fell within the restart's own window, and outside that it had 0.88 s. The blocks have the idle step's reads subtracted.
**Likers and searches are lower than [on 62370cc8](reads-at-depth.md),** where common words reached 952 to 1,600. That was another machine, the search for a rate is coarse, and we did not trace it.

| New read | Answered a second | Median, ms | p99, ms | Refused or lost, % |
|---|---|---|---|---|
| `active` | 3,200, 6,400, 1,600 (6,400, 25,600, 6,400) | 3, 3, 2 | 35, 25, 26 | 0 |
| `rare_hits` | 0, 50, 0 (50, 200, 50) | 29, 20, 37 | 65, 47, 65 | 0 |
| `rare_best` | 0 (48, 46, 46) | 72, 48, 50 | 207, 120, 377 | 0 |
| `common_hits`, of 6 a second | 6 | 163, 154, 124 | 700, 564, 578 | 0 |
| `hits_without`, of 6 | 6 | 139, 109, 162 | 887, 555, 835 | 0 |
| `common_best`, of 6 | **0.8, 1.6, 2.0** | 1,411, 856, 717 | 2,784, 2,932, 2,924 | **87, 73, 67** |

## `load.sh` and `cost.sh`

Seeds 7301 to 7303, with 48M to 49M records, and `FOR=20`. These scripts have no consumer, and check no answers.

| | be5e1176 | 886c3343 | Ratio |
|---|---|---|---|
| Host wait, s | 31, 7, 14 | 84, 3, 10 | |
| Thousand records a second | 832, 876, 882 | 713, 1,035, 905 | 1.17, 0.85, 0.97 |
| CPU for a record, µs | 18.4, 16.7, 16.7 | 17.6, 12.5, 13.9 | **1.05, 1.34, 1.20** |
| Bytes written | 213, 213, 217 | 345, 327, 332 | **0.62, 0.65, 0.65** |
| Bytes kept | 194, 196, 196 | 155, 154, 156 | 1.25, 1.27, 1.26 |
| Peak memory, MB | 1,812, 1,796, 1,650 | 2,250, 2,047, 2,088 | |
| CPU for a commit, µs | 394, 393, 449 | 321, 323, 327 | **1.23, 1.22, 1.37** |
| Of that, in the kernel | 41, 41, 47 | 35, 36, 36 | |
| Bytes written for a commit, by all nodes | 11,764, 11,881, 12,734 | 8,966, 9,326, 8,856 | 1.31, 1.27, 1.44 |
| From reading to applying, ms | 14, 14, 14 | 19, 19, 19 | |

The goals were 0.6 times the CPU for a record and for a commit, and half the bytes written. **All three are missed, and both kinds of CPU rose.** The commit's rise was not profiled.
The new build's cost grows with depth: its last quarter took 23.9 and 20.7 µs, and 264 and 266 B, in the first two runs. The old build's last half took 16.3 and 12.2 µs.

## Single runs

These ran once on seed 1, on a machine where other tests used the other cores, and before the favourites were reverted.

| Scenario | Result |
|---|---|
| `serve/batches` | Passed, with 5.2M claims judged. Items a second in batches of 50: `Repos` 190,300 (296,750), `Handles` 320,000 (329,700), `GetRecords` 33,650 (40,000), `RecordLists` 23,800 (37,050). **`ScanEach` of 25 posts met 50 ms at no rate:** its p99 was 66 to 244 ms at 13 to 50 requests a second. Two of one node's cores were shared. |
| `serve` | **Failed two limits,** with no wrong answer in 4.5M claims. `getRecord` had a p99 of 34 ms, and counts for 100,000 posts a second 30 ms. At 200,000, 189,000 were answered, with a p99 of 201 ms. The flood of searches passed, with 2,274 answered a second and 0.16 s of lag. The host withheld 6% of the CPU. |
| `overload` | **Failed its three limits** of 0.9. The best rate was 19,288 commits/s. The worst 5 s had 0.73 of that at 150%, 0.61 after it, and 0.52 after the stop. The nodes caught up in 61 and 106 s, and all answers were exact. |

`cold-restart/full` ran once more on the final build, and **failed:** no identities were answered in the sixth second, where 200,000 a second are wanted. Commits resumed after 2.6 s, and the nodes were ready after 9.2 s.
The greatest lag was 23.3 s, of which the nodes were down for 14. There was no needless lookup, and no wrong answer. The manual had 3.4 and 6.0 s, with lags of 20 and 31 s.

## The interfaces

Three runs in turn, with four benchmarks side by side on 8 cores each. A later change to the feed's history, 075ad67b, is not in them. One crowded run of it gave 0.82M records a second on one connection.

| | 0108f568 | 587801a, the second release |
|---|---|---|
| The feed's history on one connection, million records/s | 0.76 to 0.78 | 1.20 to 1.29 |
| On eight | 3.0 to 3.6 | 3.8 to 4.4 |
| Export | 1.56 to 1.89 | 1.78 to 2.24 |
| Jetstream replay, thousand events/s | 271 to 422 | 487 to 520 |
| Compressed | 46 to 57 | 46 to 50 |
| PostgreSQL sink, 11,000 records, s | 0.33 to 0.45 | 0.33 to 0.47 |
| With tiny repos, thousand records/s | 75 to 86 | 55 to 91 |
| With large input | Timed out | Timed out |
| `getRepo` of 1M records, s | 1.26 | 0.95 to 1.08 |
| `getRecord`, ms | 0.84 to 0.91 | 0.33 to 0.41 |
| `listRecords`, ms | 2.1 to 2.5 | 1.2 to 1.4 |
| `listRepos`, ms | 13 to 18 | 5.9 to 6.7 |

The last three ran in a node's first 3 s of answers, when each answer reads a row of every shard.

## The figures that these replaced

The manual had these before. Those of loading and of the interfaces are of late builds of the fourth release, and the others of builds on the way to the sixth.

### Loading and cost

CPU is summed over all nodes, and bytes are those of one.

| Measure | Result |
|---|---|
| Records loaded a second | 945,000 to 1,085,000 |
| CPU for a record | 12.1 to 14.1 µs |
| Bytes written for a record | 316 to 318 |
| Bytes kept, as the load ends | 148 to 151 |
| A node's peak memory in the load | 2.1 to 2.2 GB |
| CPU for a live commit | 282 to 316 µs |
| CPU for loading a small repo | 0.86 to 0.90 ms |

**The targets for load rate and CPU are missed.** In a smaller load, this version loaded 669,000 to 874,000 records a second, at 19 to 23 µs and 231 to 244 bytes written each. Real hosts' rate limits set the pace.

### Lag

Lag runs from the time when a commit is due to be sent until a consumer of the feed has it. *p99* is its 99th percentile in the worst 10 s.
The stream brings 3,000 commits/s on 100,000 repos, with bursts of 15,000, while the nodes load as fast as they can.

| Measure | This version | Fifth release | Target |
|---|---|---|---|
| Median lag | 0.03 to 0.04 s | 0.09 to 0.10 s | |
| p99 lag | **0.11 to 0.17 s** | 0.56 to 0.68 s | 0.1 s |
| p99 lag while a node is killed | **0.23 to 0.37 s** | 0.28 to 0.82 s | 0.25 s |
| Greatest lag, with no fault | 0.2 s | 0.8 to 1.1 s | 5 s |
| Records loaded a second meanwhile | **377,000 to 394,000** | 491,000 to 529,000 | No fewer |
| Commits whose repo was loaded in time to count | **48 to 49%** | 59 to 65% | 75% |

So this version lags less in a burst, and loads more slowly. The scenario, `burst/wide`, fails on the last row. It found no wrong answer, but one run was cut before its final checks.
With no load beside 15,000 commits/s, the mean lag is 0.03 s.

### Reads

These are of a late build of this version, beside 3,000 commits/s. In `serve/deep` each node has 36M records, about five times its memory.
The table gives requests a second: the most with a p99 of 50 ms, and in brackets the most at any. The fifth release ran in turn, and no answer was wrong.

| Read | This version | Fifth release |
|---|---|---|
| Counts of 25 popular posts | 4,500 to 6,400 (6,400 to 9,100) | 0 to 200 (200 to 570) |
| Counts of 25 old posts | 4,000 to 4,800 (4,700 to 6,400) | 0 (75 to 100) |
| A page of an old post's likers | 800 to 1,300 (1,600) | 0 (25) |
| A search for a common word | **950 to 1,600** (1,500 to 3,800); the target is 3,000 | 0 (20 to 25) |
| A search for a rare word | 670 to 950 (1,400 to 1,600) | 0 (25) |
| Counting its hits, or ranking them | **0** (45 to 50) | |
| Counting active accounts | 3,200 to 6,400 (6,400 to 25,600) | |

Six times a second, counting a common word's hits takes a median of 0.11 to 0.24 s. Ranking them takes **1.0 to 1.3 s, and 73 to 87% go unanswered**.

The index costs a third more disk, and 1.4 to **1.6** times the CPU of a load, which ran at **0.7** to 1.1 of the rate. Counts can stall for 0.5 s.
At 27 billion records, the counts of 25 old posts are modelled to read about 600 blocks just after the load, and 70 on the fourth day.

The next rows are single runs, on data that fits in memory.

| Read | Result | Target |
|---|---|---|
| `getRecord`, 50,000 a second | p99 of **23 ms** | 20 ms |
| Counts for 100,000 posts a second, and for 200,000 | All answered, with a p99 of 13 ms, and of 21 ms | The first in 20 ms |
| A flood of 20,000 searches a second | **190** answered a second, and commits lag by **3.2 s**. A bound that came later cut such lag to a fifth or less in small runs. | 0.25 s of lag |

### Other interfaces

Here one node shares 8 cores with its client and any database, while other benchmarks use the rest of the machine. Only the first two rows run Larkfeed.

| Interface | Small input | Large input |
|---|---|---|
| `getRepo` | 45 records in 0.5 to 0.6 ms | 1M records in 1.1 to 1.2 s |
| `listRecords`; `listRepos` | 100 records in 1.8 to 2.0 ms | 1,000 repos in 4 to 6 ms |
| A new consumer's history, on eight connections | One record of each of 9,400 repos in 0.2 s | **2.4 to 2.7 million** records/s; the target is 5 |
| The same on one connection | | 580,000 to 690,000 records/s |
| Jetstream replay | | 280,000 to 370,000 events/s, or 46,000 to 59,000 compressed |
| Export | | **1.5 to 1.7 million** records/s; the target is 3 |
| PostgreSQL sink | 11,000 records in 0.3 to 0.4 s | 104,000 to 113,000 records/s; with eight workers, 159,000 and 182,000 in two runs |
| ClickHouse sink | 11,000 records in 0.7 to 0.8 s | 166,000 to 199,000 records/s, or **60 to 65%** of bare inserts; the target is 80% |
| The same with eight workers | | 380,000 to 438,000 records/s, or **39 to 44%** |
