# Why loads became slower than in 886c3343

**Problem.** With the scheduler and the node's index, a load ran at 0.46 to 0.80 of the last release's rate in `serve/deep`, and at 0.75 in `burst/wide`.
There only 48% of the commits found their repo loaded, where 75% must. The suspects were the scheduler's turns and window, the index, merges through the memtable, and strain.

**Method.** Three nodes of 8 cores and the simulator, on 32 quiet cores and one disk. On machines A and B that disk took about 1,000 MB/s for twenty seconds, and then 560.
*Wide* is the first 48 s of `burst/wide`, with no kill. *Deep* is the load of `serve/deep`, for up to a minute. Both have a consumer, and the CPU includes its feed and the commits.
Twice a second a script took the nodes' strain, and a goroutine dump to count where loads waited. Bytes are the device's, for one node. **Each line is one run, on one seed.**

## First cause: bytes

These ran on machine A.

| Run | Build | Thousand records/s | B a record | Their product, MB/s | CPU, µs | p99 lag, s | Timed |
|---|---|---|---|---|---|---|---|
| Wide | 886c3343 | 682 | 360 | 246 | 23.3 | 0.61 | 58% |
| | d3119853 | 493 | 482 | 238 | 31.1 | 0.108 | 45% |
| | With 32 turns at the disk | 508 | 491 | 249 | 30.2 | 0.207 | 47% |
| | With no markup in the log's window | 513 | 488 | 251 | 30.7 | 0.096 | 48% |
| | With all merges ingested | 551 | 462 | 255 | 29.1 | 0.101 | 50% |
| Deep, 30 s beside 3,000 commits/s | 886c3343 | 657 | 346 | 227 | 24.5 | | |
| | d3119853 | 607 | 474 | 288 | 29.6 | | |
| | With 32 turns | 571 | 467 | 267 | 29.9 | | |
| | With all merges ingested | 667 | 435 | 290 | 28.1 | | |
| | And no index | 703 | 341 | 240 | 23.5 | | |

In *wide* the product is the same in every run: the disk is the limit, and the rate is that over the bytes. The scheduler, my first guess, cost 3 to 4%, and its turns halve the p99.
Without the index, and with merges ingested, the release's rate, bytes and CPU are all back. The index costs 94 B and 4.6 µs a record, and merges through the memtable 20 to 40 B.
While the disk keeps up the nodes use 19 or 20 of their 24 cores. At its limit they use 10 to 14, and loads wait because flushes are behind.

## Second cause: turns that counted writes, and not bytes

With packs and stages in files of their own, and a smaller index, a record took 293 B. Yet the load was hardly quicker, since the disk now ran at 320 to 600 MB/s.
Each sync of a shard's packs took one of the node's two turns, however small it was, and both for 30 s after one slow sync. So 15 to 42 of them stood in line on a node, and a flush had one place among those.

Now the node counts bytes on their way: 2 MB while commits come, and 8 MB without. The log window's markup steers that down to 256 KB, in place of a timer of its own.

| Machine | Run | Build | Thousand records/s | B | CPU, µs | p99, s | Timed | Syncs waiting | Samples with flushes behind |
|---|---|---|---|---|---|---|---|---|---|
| B | Wide | 886c3343 | 731 | 366 | 23.1 | 0.55 | 62% | | 2% |
| B | | Two turns | 561 | 293 | 29.8 | 0.096 | 52% | 15 | 7% |
| B | | And three times the places, with half the markup | 566 | 293 | 29.5 | 0.103 | 53% | 19 | 10% |
| B | | And 5 ms of scheduler latency allowed, not 2 | 558 | 293 | 29.6 | 0.094 | 51% | 16 | 11% |
| B | | And side-loading from 16 KB, not 64; fewer turns for idle repos | 514 | 269 | 27.5 | 0.194 | 49% | 41 | 16% |
| C | | 886c3343 | 730 | 364 | 24.2 | 0.138 | 62% | | 2% |
| C | | **Bytes (kept)** | 584 | 303 | 30.5 | **0.075** | 52% | Under 1 | 2% |
| C | | And one place in line for all packs | 585 | 287 | 30.4 | 0.087 | 52% | Under 1 | 1% |
| C | | That, and never under 1 MB | 599 | 302 | 30.2 | 0.085 | 53% | Under 1 | 3% |
| B | Deep | 886c3343 | 668 | 322 | 20.1 | | | | 18% |
| B | | Two turns | 567 | 292 | 26.0 | | | 42 | 3% |
| C | | 886c3343 | 845 | 322 | 20.1 | | | | 11% |
| C | | Bytes, and one place in line | 793 | 234 | 24.4 | | | 2 | 0% |

The queue is gone, and *deep* went from 0.85 of the release's rate to 0.94. **But that is not this change alone.** C's disk kept up for longer than B's, and its builds also have smaller stages, and a later strain for layers, which had stopped *deep* in 13% of B's samples.
[One place in line](the-slower-load-one-place.patch) was meant to let flushes pass the packs. It gained nothing here, and has not run on a disk at its limit.

## What is left: CPU

*Wide* is still at 0.80 of the release's rate, which is the inverse of its 1.26 times the CPU. Loads now wait for a core in nearly all samples, and the nodes use 18 of their 24, as the release does.
The other six are what the scheduler keeps idle for commits. Allowing more latency gained nothing while the disk's turns held loads back, and nothing later either: see [the idle cores](#the-idle-cores).

## The order of loads

A model of `burst/wide` has its Zipf law, its sizes and a given rate of records. It gave 42% and 59% for the rates of d3119853 and 886c3343, which measured 45% and 58%.
The committing repos hold 46M records. Past the 300 busiest, size falls with rank as commits do, so any million records of them buy the same share.

| Timed share, at thousand records/s | 750, and 250 from 20 s | 950, and 420 from 22 s | 1,200, and 650 from 30 s |
|---|---|---|---|
| As built: classes for one commit and for two, and a sixteenth of the turns for idle repos | 43% | 60% | 78% |
| The upper class from eight commits | 48% | 61% | 79% |
| Five classes | 48% | 62% | 78% |
| No turns for idle repos | 45% | 63% | 82% |
| Both | 48% | 64% | 82% |

So repos with commits already go first, and **75% takes about a million records a second.** Idle repos had 2% of the records before the burst, and 7% in it.
Two runs that gave them a sixty-fourth of the turns, among other changes, had no better shares. One was the whole scenario: 57% timed, and a p99 of 0.28 s while a node was killed.
Neither change was kept: finer classes help only a node that is far too slow, and need a count in each repo's state.
I first modelled the busiest repos at 8,000 records, where they have 20,000, and so looked for 30 points that the order was not losing.

## Where the CPU goes

Shares of three nodes' CPU in a small *wide* on four busy cores, with the files and the smaller index:

| The index's takings; merges of runs | The app; its draft | Packing, and reading back | The consumer's feed | Download and hashes | Walk |
|---|---|---|---|---|---|
| 16%; 10% | 13%; 6% | 10% | 8% | 5% | 5% |

Each replica makes the index for itself, and that quarter is what is left of the regression. Outside SHA-256, copying and system calls, no function has over 2.2%.

| Change | Measured alone, as the least of 12 or 40 runs in turn | Before | After |
|---|---|---|---|
| TIDs, dates and varints with no branch for each byte | `BenchmarkPacks/write`, ns a record | 1,650 | 1,450 |
| The same | `BenchmarkPacks/read` | 526 | 467 |
| A draft leaves alone a part that is in order | `BenchmarkStage`, ns a row; within the noise | 163 | 160 |
| A run of paths checks each collection once | Not alone. The profile had that at 1.2%. | | |

Together that is about 3% of a load. **The aim of 0.6 times the release's CPU is missed,** and no more such changes would reach it. What could: making each taking once for all replicas where they have the same shards,
and fewer rows for a record. Reading packs back (2.6%) and the spool's checksums (1.3%) guard against bad memory, and stay.

A small repo cost 0.91 ms, as before, and nothing here changes that. Inserting its rows into three memtables is 10%, its signature and key 10%, flushes and compactions 7%, and HTTP about 12%.

## Depth

`load.sh` now prints what each doubling of the records cost alone, and takes `SHARDS`. In three shards a load of 50M records merges as one of a billion does in 64. The index is only as deep as the load.
On four busy cores, the stretches up to 2.5M, 5.1M and 7.5M records cost 10.8, 15.1 and 17.6 µs, and 156, 243 and 302 B. The mean of 16.0 µs and 237 B had hidden that slope.

## Takings waited for memory, and the scrub chased the load

A taking cost 535 ns a row on crowded cores, of which encoding was 55. Its one tournament had 1,024 inputs, each with two readers, two keys, a block and a table of tails. Over a third of its time stood at loads from those.
And on three nodes, 7% of a node's CPU was the scrub's comparison of app rows. A new node began that pass on empty shards, and the load outran it, so it went on at its quarter of a core until the load had ended.
That cost goes by seconds and not by records. It is our best guess for the pair at 1.58, whose load was the slowest beside its partner's. **That run was not profiled,** and one binary varies by 10% from run to run.

The machine was crowded, so each figure is a share of one profile, over that of packing, which did not change. The loads differ in size, and each is one run.

| Change | Measured alone | Before | After |
|---|---|---|---|
| Each shard's layers are merged by themselves, 256 KB at a time, and the batches then meet. Tails and batches are fetched in stretches. | Takings, over packing | 0.70 | 0.50 |
| The same | `BenchmarkTaking`, ns a row | 312 | 266 |
| With batches of 32, 64 or 128 KB | The same, over the old code's in the same run | 1 | 1.08, 0.97, 0.88 |
| Larkfeed no longer sorts a post's terms, parses its key once, and allocates less | Posts, over packing | 0.31 | 0.22 |
| A new node's first comparison waits for a period | Its share of a node | 7% | None |
| A draft maps its private keys only once one is read | Not alone. The profile had that at 0.5%. | | |

The wrong guesses: that small batches would stay in the cache, and that one load ahead of each row would hide the wait. It only moved the wait to that load. Go has no prefetch, so loads must come in bursts.

Together, in the load of `serve/deep` on 32 quiet cores, seed 612, in turn and until the nodes rested:

| | 886c3343 | Now | Ratio |
|---|---|---|---|
| CPU, s | 721; 655 | 906; 904 | **1.26; 1.38** |
| Kept, MiB | 16,859; 17,117 | 22,960; 22,021 | 1.36; 1.29 |
| The load, s | 47; 44 | 50; 55 | |

That is within 1.4, but only just, and **the aim of 1.2 is missed.** One more run, on a busy host and with a profiler, cost 32.4 µs a record and had no partner.
In it takings were 18% of a node, merges of layers 6%, merges of runs 6%, planning 2%, and system calls 15%. Untried: takings of more than 1,024 layers, which no longer need to share a tournament.

## The idle cores

The first 42 s of `burst/wide`, with the burst from 20 s and no kill. Each line is one run. Host D was busy, and its cores waited 90 to 240 s in a run. E was quiet.

| Host | Latency allowed, ms | The limit's ceiling, of 8 | Thousand records/s | p99, s |
|---|---|---|---|---|
| D | 886c3343 | | 626 | 0.337 |
| D | 2 (kept) | 7 | 385 | 0.124 |
| D | 2 | 8 | 445 | 0.091 |
| D | 5 | 8 | 496 | 0.134 |
| D | 12 | 9 | 452 | 0.154 |
| E | 2 (kept) | 7 | 559 | 0.087 |
| E | 5 | 8 | 555 | 0.098 |

On the quiet host it gains nothing, so the scheduler is as it was. With the limit near 8 all through the burst, the nodes still used only about 16 of their 24 cores there. So something else then holds loads back.
The log's window, the disk and the simulator are the suspects, and none was traced. On a busy host the limit falls to 2 in the burst, and there more latency may pay.

Nothing here changes what is stored or served, so hiding, erasure, backups, recoveries and upgrades are as they were.
