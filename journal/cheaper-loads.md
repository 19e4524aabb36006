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
