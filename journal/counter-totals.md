# Reads share their work, and are refused when there are too many

**Problem.** A counter lies in the shards of those who add to it, so a count looks in every layer of 64 shards. Each shard also had its own
goroutine, barrier, snapshot and list of layers. Nothing bounded the goroutines, so under overload all reads ended together, too late.

## What was built

- **One pass and one turn** for a node's shards. Turns take three quarters of the cores. A request that would wait too long is refused before any work.
- **[One barrier](one-barrier.md).**
- **Moments.** Readers share one snapshot, and each shard's apps, list of layers and open bundles. Replicas say what each write touches before it
  begins and after it ends. A write that is under way during a snapshot counts against two moments, so no commit waits for a reader.
- **Totals by key,** in memory, for counters that were lately read. A write marks one shard's share, and the next reader reads that share again.
  Marking twice does no harm, where adding a delta twice would. A stage is checked by its filter when a total is next used.
- Larkfeed's counts also decoded all 64 shards' headers, to learn which collections are kept. They now read one.

Totals placed by key on disk were not built. They are the next thing to try, because a post that is not in memory still costs every layer of every shard.

## Against the release

`scenarios/serve.toml` on 32 cores: 9M records just loaded, a million Zipf-skewed posts, cold totals. Three runs each, in turn, each build with its own
Larkfeed. The host was busy: the cores waited for it 78 to 314 s in a run. No judged answer was wrong; two of the release's runs were cut off while being judged.

| | 137e834 | Now | Target |
|---|---|---|---|
| Posts counted a second, of 100,000 asked | 91; 200; 106 | 53,700; 66,100; 72,600 | All |
| Their p99, s | 4.0; 4.0; 3.8 | 0.62; 0.53; 0.35 | 0.02 |
| Of 200,000 asked | 88; 8; 279 | 44,300; 87,500; 82,300 | |
| p99 lag of commits meanwhile, s | 0.57 | 0.29; 0.12; 0.10 | 0.25 |
| `getRecord`, of 50,000 a second | All | 45,100; all; all | All |
| Its p99, s | 0.03; 0.76; 0.57 | 1.03; 0.83; 0.28 | 0.02 |
| Its CPU, µs | 322; 308; 338 | 342; 316; 313 | |
| CPU for one post's count, ms | 9.3; 10.5; 11.0 | 3.1; 3.4; 3.6 | A fifth |
| Its p50; p99, ms | 10-19; 28-94 | 3.0-3.4; **279-403** | |
| CPU for a search, ms | 28; 31; 34 | 28; 29; 35 | Half |
| 20,000 searches a second: answered within a second | 0; 0; 0 | 2; 0; 17, and 72 to 99% refused in time | |
| p99 lag of commits meanwhile, s | 8.9 | 2.6; 1.6; 0.56 | |

One run each of `serve/capacity` gave 12,000 posts a second on three nodes of four cores, and 24,300 on six. Both were far past saturation, so that ratio is weak.

## Each change

Single runs at an eighth of the size, on shared cores, where figures move by a factor of two.

| | One count, ms of CPU | A search | Posts a second, of 12,500 |
|---|---|---|---|
| Before | 5.3 | 10.4 | 1,500 |
| One pass and turns | 5.2 | 14.3 | 600 |
| And the barrier, moments, totals and one header, not measured apart | 1.0 | 5.2 | 9,400 |
| And, from other work, bundles and more layers after a load | 3.6 | 15.7 | 12,500 |

Turns alone, on one node of three cores under 2,500 searches a second, took the answers within a second from 3 to 203, and the p99 lag from 2.5 s to 0.09.

The scale model, with `Draft.Put` and `Draft.Index` emptied so that it fit the disk, gave an uncached count 2.4 ms at 12.8 billion records with 4 layers, and 10 to 13 ms
at 0.8 to 1.6 billion with 37. Layers decide it, not depth, and counters alone leave fewer layers than Larkfeed does.

## What went wrong

- Loading all of a list's summaries at once let one damaged summary fail every read of the shard.
- The entry that closed the open layer wrote no bundle, and its stage leaves out a counter that has come back to zero. So a deleted account stayed counted.
  The random test missed that, and `apptest` caught it.
- With one core no queue for turns formed, since the waiting reads were all in the scheduler's.

## The first counts after a load

Their p99 was worse than the release's. A shard's first read loads its summaries and indexes its open layer. The release did that in 64 goroutines.
Passes all went through the shards in one order, so they waited for each other, or did the same work twice. Each pass now has its own order.

One node of 6 cores on a shared machine, one run each. The figures are the p99 in ms of the first 4 s of counts, and then of the next 3.

| Commits a second | One order | Own orders |
|---|---|---|
| 5,000 | 87, then 36 | 34, then 43 |
| 1,500 | 25, then 7 | 121, then 7, beside a compiler |

Those runs proved nothing, so it was run at full size, three times each in turn. The p99 of the first second's counts fell from 288, 278 and 233 ms to 100, 120 and 95.
In the next three seconds it was 9 to 13 ms for both. So the load was a wrong guess: these were a node's first reads ever. A profile has 0.3 to 0.4 s of CPU for indexing
the open layers, and 0.05 s for summaries. Indexing as entries are applied would end that wait too, but would cost every commit on replicas that nobody reads.

## A flood

We guessed that one node refuses what the others have served. But each of three nodes has every shard, and a peer's call is never refused.
We found, by reading, that a refusal came after the read had reserved its memory, 256 KiB for each word of a search. Past half of the budget,
each reservation first tries all 64 shards. The queue is now looked at before that. What that gains by itself has not been measured.

We also tried to judge a request only once, at that point, counting those still in their barriers and the reads that each is likely to make.
Single runs of 5,000 searches a second, on 2,000 connections to each node:

| Answered in time, a second; p99 lag of commits, s | Judged at the first turn | Judged once, at the start |
|---|---|---|
| One node of 6 cores | 67; 0.22 | 173; 0.09 |
| Three of 2 | 381; 0.10 | 108; 0.15 |
| The same with no earlier read, beside tests, and with a stricter count | 44; 0.34 | 0; 10.3 |

It was not kept. Our reading of the last row is that a node which has timed no turn admits everybody, and can then refuse none of them.
Such a design needs a hard bound on unfinished requests, and not only an estimate.

What was kept has three parts, measured only together. A request keeps its place in the queue for its later reads, so a new one begins only when no older one wants
a turn; that bounds those that have begun with no count. Those that wait to begin are counted from before their barrier, with a hard cap beside the estimate.
And one that has waited 0.4 s after all is refused, unless few wait.

A cap on all unfinished requests was rejected, by reasoning. Its places would be held through an election, and one that is small enough for searches starves counts when peers are far.

| 20,000 searches a second, at full size, in turn | Before | Now |
|---|---|---|
| Answered within a second, each second | 180; 108; 640 | 282; 686; 637 |
| p50, s | 0.80; 2.11; 0.53 | 0.90; 0.32; 0.35 |
| p99, s | 2.2; 2.9; 1.1 | 1.5; 0.83; 0.89 |
| Neither answered nor refused in time, % | 0.7; 0.7; 0.2 | 0.5; 0; 0 |
| Slowest commit, in the one 5 s window that was printed during the flood, ms | 251; 187; 139 | 127; 79; 93 |
| The cores' wait for a busy host, s | 106; 71; 0.2 | 61; 21; 0.4 |

The last row favours the new build. On a quiet host the old one did not collapse either, so much of the first report's collapse was the host's doing.

## Against the release, on a quiet host

`scenarios/serve.toml` again, at 2a6b1dab: three runs each in turn, with a new seed each. No judged answer was wrong, of about 4M a run.
The release's runs were ended after the 100,000 posts, and were not judged.

| | 137e834 | Now | Target |
|---|---|---|---|
| Posts counted a second, of 100,000 asked | 275; 112; 297 | 94,500; 93,900; 95,100 | All |
| Their p99, s | 3.8; 3.8; 3.9 | 0.26; 0.27; 0.27 | 0.02 |
| Of 200,000 asked | | 149,900; 158,900; 173,400 | |
| p99 lag of commits meanwhile, s | | 0.081; 0.085; 0.081 | 0.25 |
| p99 of 50,000 `getRecord` a second, all answered, ms | 24; 25; 21 | 20.4; 17; 18 | 20 |
| Its CPU, µs | 320; 325; 325 | **338; 339; 350** | |
| CPU for one post's count, ms | 9.2; 10.0; 9.0 | 2.3; 2.3; 2.5 | A fifth |
| Its p50, ms | 10; 9.8; 9.9 | 2.5; 2.5; 2.2 | |
| Its p99, ms | 38; 35; 33 | **60; 70; 65** | |
| CPU for a search, ms | 29; 30; 27 | 25; 23; 24 | Half |
| Its p50, ms | 15; 14; 15 | 10; 10; 10 | |
| Its p99, ms | 36; 32; 29 | **84; 71; 67** | |
| Of 20,000 searches a second, answered within a second | | 568; 620; 719 | |
| Neither answered nor refused in time, % | | 0.2; 0.1; 0 | 1 |
| p99 lag of commits meanwhile, s (0.06 with no reads) | | 0.071; 0.064; 0.065 | 0.25 |

More posts are served of 200,000 than of the 100,000 before them. Our guess is that the totals are still cold in the earlier step.

## What is left

- While commits are late, the 32 requests that may always wait share an eighth of the cores.
- A search starts a cursor in every layer of every shard, and that was most of its profile.
