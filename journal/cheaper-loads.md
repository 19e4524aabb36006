# What a loaded record costs

**Problem.** A record cost three or four times its floor, and `burst/wide` failed because too few busy repos were loaded in time.
[Putting merges off](merge-debt.md) had not helped. The aims, against the third release: twice the rate, half the CPU, 0.6 of the bytes written and 0.8 of those kept.

*Small* runs are `scenarios/load.sh` with 6M records in 6 shards, on five cores of a busy machine. Their CPU repeats within about a tenth.
*Full* runs have three nodes of 8 cores, which share one disk. All use Larkfeed's version 3, so that the app's work is the release's.

## Where it went

Shares of a small run's CPU before any change, by `perf`, at 18.1 µs a record:

| Merges | The app and its draft | Walking and packing | Download and hashes | Transport | Flush | Log; apply | Collector; scheduler |
|---|---|---|---|---|---|---|---|
| 24% | 20% | 11% | 6% | 8% | 7% | 3%; 3% | 3%; 5% |

A record has 4.3 app rows, and each was merged about once on three replicas, at 220 ns. A node allocated 2.9 KB for each record that it led, over a third of that to grow drafts.
Columns are 6.4% in all, zstd included. By [their own benchmark](packs-in-columns.md) rows would take half as much again, so they save CPU as well as 17 B.

## Each change

| Change | Measured alone | Before | After |
|---|---|---|---|
| Offset-value codes, one row decoded at a time, and pages | `BenchmarkMerge`, 32 inputs, two runs | 243; 281 ns a row | 150; 156 |
| Pages | The same | 12.44 B a row | 12.15 |
| A draft warms each run of 2,048 rows, and keeps its large buffers | `BenchmarkStage` | 271 ns a row | 148 |
| Those together | Small | 18.4 µs, 392 B written | 15.4 µs, 377 B |
| Wider merges, and less spare credit at the start | Small, in a quieter hour | 15.4 µs, 377 B | 10.7 to 13.1 µs, 330 to 339 B |
| Files go to the disk in larger parts | Three writers of 288 MB beside three logs, twice; 512 KB against 4 MB | 1,230; 1,270 MB/s | 1,820; 1,730 |
| Warming records for the app, and a block's slot while it is hashed; summing the busiest counter in place | Not above the noise. The profile had the first two at 1.4% and 1.7%. | | |

**Codes.** The old tournament compared the first 16 bytes of two keys. Entries of one author's posts share more, so it often compared whole keys.
A code says where a key first differs from the one that beat it, which a block of differences nearly states already. I had expected 50 ns.
What is left is spread evenly over decoding, the tournament, encoding, and Pebble's reading and writing.

**The draft's time was memory,** not sorting. Sorted rows point all over an arena of 8 MB, and each waited for its own cache miss.
Go has no prefetch, but a loop of loads that depend on nothing does the same.

**Pebble waits for each 512 KB** before it hands over the next, so a flush was bound by the disk's latency. 2 MB was kept, not 4: on a disk of 200 MB/s each part stands 10 ms in front of the log's sync.

## Fewer merges

Three repos in a hundred have three quarters of the rows. A merge took adjacent layers, so gathering the many small stages rewrote the large ones between them, only to make 14 MB of 3.
But order matters only among one repo's rows. A gathering now passes over a large stage whose repo it has not met, and large stages wait until they are 40 or come to 60 MB.

By the planner alone, on stages of real sizes, as a mean over seven shard sizes from 250 MB to 1.1 GB:

| Rule | Merges of a row | Layers: mean; most | Merges at 39 MB, which is `load.sh` |
|---|---|---|---|
| Before | 2.37 | 33; 55 | 1.01 |
| Wider, without passing | 1.88 | 62; 75 | 0.27 |
| Wider, with passing (kept) | 1.84 | 41; 75 | 0.33 |

So a row is merged half a time less at any depth. **`load.sh` flatters the rule by another 0.15,** since it ends just before the first wide merge.
My first guess was that passing alone would save most of a merge. With 24 large layers it saved none: the first wide merge came about as early as before.
Comparing rules at one size had hidden that, because the count rises in steps.

The price is eight more layers in a loading shard. They have filters, so counts hardly notice, but a search starts a cursor in each.

## Tried, and not kept

| Idea | Result |
|---|---|
| Huge pages for the heap and the memtables | 15.3 and 15.7 µs, against 15.4 |
| A profile-guided build | 12.3 and 11.7 µs against 13.1 and 12.3 in turn; 13.0 against 13.2 at full size. Every build of the program, also in the tests, would compile all its dependencies a second time. |
| All cores for loads, with twice the window and the slots | Full: 987,000 records/s against 991,000 |
| Making each merge once, and shipping it | Not built. Merges are now 8% of a load, of which it could save two thirds. It saves no writes, and those are the limit. |
| Sending repos of up to 1,900 records through the open layer | Not built. By arithmetic their rows would cost four times the bytes. |

## At full size, the disk is the limit

`load.sh`, one run each on one seed of 49.7M records, before the change to 2 MB:

| | Records/s | CPU, µs | Written, B | Kept, B | Peak, MB |
|---|---|---|---|---|---|
| The third release | 673,000 | 21.9 | 433 | 173 | 2,338 |
| With the changes | 991,000 | 13.2 | 333 | 151 | 2,117 |
| Ratio; aim | 1.47; 2 | 0.60; 0.5 | 0.77; 0.6 | 0.87; 0.8 | |
| Profile-guided and on all cores | 987,000 | 13.0 | 339 | 150 | 2,365 |
| That, with its files in memory | 1,555,000 | 11.9 | | 152 | 2,388 |

Both builds wrote 0.9 to 1.0 GB/s, and waited for a strained replica in most samples. In memory the steady rate was 2.0M records/s, on 21 of the 24 cores.
What is kept fell mostly through columns.

Small runs with every change, alternating with the release on three seeds. The five cores are the limit there.

| | Records/s, thousands | CPU, µs | Written, B | Kept, B |
|---|---|---|---|---|
| The third release | 220; 185; 187 | 17.5; 21.1; 20.8 | 426; 424; 431 | 172; 177; 181 |
| Now | 276; 245; 245 | 12.3; 13.4; 14.0 | 331; 321; 325 | 146; 138; 136 |

A record is 84 B of pack and 48 B of stage. Both are written to the log and again at the flush, which makes 264 B, or 0.61 of the release, before any merge.
So the aim needs bulk data to pass the log by. As a bound, a small run whose log dropped all but 16 KB of each write wrote **155 B against 318,** at the same CPU.
Of that difference about 26 B seems to be only the kernel's way of counting large pages that are dirtied again.

**A design for it, not built.** The leader sends a large change's parts straight to each replica's store, and publishes it once *every* member has flushed them. If one is slow or away, the parts go through the log as now.
The entry that publishes names its parts, and a replica that lacks them, as after a return to an old disk, must take a snapshot.
The hard cases are a snapshot or a change of members between the flush and that entry. Each load would also wait for a flush.

## At depth

The [scale model](scale-model.md) without packs, with Larkfeed's version 4, one run each on busy cores. It was not run at 16 billion records.

| Stands for | Store's CPU, µs: before; after | Files, B | Layers | Count, ms | Search, ms |
|---|---|---|---|---|---|
| 0.13 billion | 4.1; 1.2 | 203; 117 | 3; 32 | 2.1; 3.3 | 19; 150 |
| 0.26 | 2.9; 1.7 | 184; 146 | 9; 40 | 4.1; 5.1 | 45; 179 |
| 0.5 | 5.2; 2.7 | 278; 209 | 2; 49 | 1.7; 3.4 | 15; 95 |
| 1 | 5.1; 2.8 | 237; 226 | 41; 3 | 8.6; 3.2 | 135; 24 |
| 2 | 4.9; 3.6 | 258; 293 | 29; 23 | 6.2; 3.2 | 75; 59 |
| At rest | | 64; 1 | 1; 2 | 1.8; 2.1 | 19; 21 |

Reads follow the number of layers, which swings with each wide merge. Over the whole load the files were the same, 247 B, but the new rule had just made a large merge that the old one still owed.
Erasure and rebuilds were not timed.

## `burst/wide`

A commit is timed once its repo is loaded, and 75% must be. Each line is one run. All but the last were cut off after their traffic, and the first three after 50 s of it.

| | Timed | Records/s under traffic | p99 lag, s |
|---|---|---|---|
| Before, 50 s | 48% | | 0.12 |
| No merges at all, 50 s | 58% | | 0.16 |
| That, with a share of at least 4 cores | 61% | | 0.26 |
| The third release | 49% | 381,000 | 0.13 |
| Cheaper loads and a cheaper simulator, profile-guided | 66% | 568,000 | 0.22 |
| That on all cores, with hardly any turns for idle repos | 65% | 547,000 | 0.15 |
| All changes, and Larkfeed's version 4 | **73%** | 606,000 | 0.39 |

The last passed every other check. Another run of it timed 46% and lagged 5.6 s, but its cores waited 1,200 s for their host.

**With no merges it still failed, because the simulator was full.** It spent about 6 µs on a record: it made and hashed each once for the export, and again for the check.
It now keeps busy repos' hashes, at 33 B a record and 2 GB at most. With the collector's headroom, its peak in this scenario went from 7 GB to 12 or more.
It also keeps three cores from bulk work only while the traffic needs them.

**The order of loads has little to give here.** Past the 300 busiest, a repo's size falls with its rank just as its commits do. So any million records of committing repos buy 1.9% of the commits.
By arithmetic, finer classes would gain a point or two. Nothing says how large a repo is before its download.

**Then the disk.** In most runs it slowed down for about 20 s, once some 20 GB had been written. The pacer took that for its own doing, and cut loads to a third while half of the cores idled.
It now leaves a quarter of the cores to repos that are committing, until lateness passes 100 ms: their commits are later than any that a load delays.
Through the slow spell the nodes then loaded 480,000 to 700,000 records/s, against 330,000 to 400,000. **The price is lag:** a p99 of 0.39 s in that spell, where the aim is 0.1.
That run also had the 2 MB parts, which may be some of both. The two were not measured apart.

A p99 of 0.1 s cannot be shown with this simulator yet. Its own lateness had a p99 of 0.07 to 0.09 s in all but one of these runs, for a reason that I did not find.
