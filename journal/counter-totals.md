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

## What is left

- The p99 of single counts is worse than the release's, and up to 3% were refused at a low rate. No profile was taken. They are the first reads after a
  load, and an eighth of the cores is all that reads get while commits are late.
- A flood of thirty times the capacity still collapses. Our guess is that refusals fill the cores, commits run late, and the 32 reads that may always queue then share one core.
- A search starts a cursor in every layer of every shard, and that was most of its profile.
