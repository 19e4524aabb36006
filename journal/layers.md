# The apps' rows are layers that each replica merges

**Problem.** With Larkfeed, flushes and compactions were 59% of a load's CPU, and a record cost 740 B of writes on each node. Nine
rows in ten went through the log twice, staged and then drained, and Pebble then compacted each about ten times. That grows with the store.

Unless a figure says otherwise, it is from one run of the [scale model](scale-model.md) on seven shared, busy cores. Bytes repeat within
about a tenth there, and times within a factor of two.

## Two designs

| At 0.5 billion records | Log, B a record | Files, B | CPU of the store, µs | Kept, B |
|---|---|---|---|---|
| Draining into one Pebble, as in format 1 | 213 | 483-493 | 23-31 | 129-132 |
| A Pebble for each shard, fed by ingesting sorted tables | 151 | 410 | 15 | 121-126 |
| Layers (kept) | 115 | 196-204 | 1.6-4.2 | 112-120 |

The second is in the history as "larkfeed: model a Pebble for each shard that ingests sorted tables". It saves the second trip and the
memtable, but a table for each large repo overlaps every other, so the levels rewrite as much as before. Its reads were erratic too, up to
560 ms for a count, for a reason that we did not look for once it had lost on writes. Snapshots and backups would have needed a new transfer.

## What was chosen

- **A stage is never drained.** It stays a layer, and readers merge the layers.
- **Replicas merge by themselves.** The list of layers is a row in the shard's own keys, so any Pebble snapshot is a whole shard, and snapshots,
  backups and the scrub needed no new kind of data. Files outside Pebble would have needed all three, and their own cache and checksums.
- **Merged layers are ingested** under a new ID. Nothing overlaps them, so they go to the last level and stay.
- **Blocks in place of Roaring lists.** An index entry is one byte, what differs from the name before, and the repo. Larkfeed's rows take 26 to 30 B
  a record at depth, counters included. True posting lists need the posts numbered: a table from number to post in each layer, a second read for each
  entry, and renumbering at each merge. By arithmetic that would save about 12 B of 110. It was not built. Roaring does list the repos of each layer,
  so that a lookup visits only the one or two layers that can have its key.
- **Format 1's rows are simply the oldest layer,** and their migration is a merge.

## Where the layers lie

This took three attempts, and mattered more than the encoding.

| Layout | Three nodes, 50M records, one run each | Model, files at 1 billion |
|---|---|---|
| In the shard's keys, and tables may reach across merged layers | 495 B written, 1.02M records/s | |
| The same, with every table cut at each shard's merged layers | 368 B, 0.81M; with memtables of 256 MB 308 B, 1.04M | 283 B |
| Two more spans for each shard, stages inside tables | | 272 B |
| The same, stages in blob files (kept) | 286-307 B, 1.11-1.26M in three runs, with memtables of 128 MB | 186-205 B |

Cutting at each shard made a flush write 128 files, one sync after another, and would have left four million blob files at full size. We wrote
a file system that overlapped those syncs, and then removed the cause instead. We had guessed that stages would die before they were compacted.
They did not: Pebble counts the packs' blob files in a level's size, so it pushes everything down quickly. In blob files they are written once.

## The small fixes, each alone

| Change | Measured | Result |
|---|---|---|
| No limit on a table's blob files | Format 1's store, model at 1 billion | 555 B to 525 B of files |
| | Layers, three nodes at 50M | 309 B against 308: too small a store to show it |
| Memtables of 256 MB for 64 | Layers cut at each shard, three nodes | 368 B to 308 B, 17.1 µs to 13.7, and 730 MB more memory. 128 MB was kept, since a node may grow by only 1 GB beside a 2 GB repo. |
| Level 0 twice as deep, with ten times the files | The same | 308 B to 301 B, and 1.37M records/s. Not kept: reads seek in every sublevel, and the spans have since removed most of those files. |
| A window three times as wide for backfill, on all cores | The same | 1.04M records/s to 1.13M, within the noise. Not kept: the window protects lag. |
| Tables of at most 64 MB | Random reads of 40M rows of 115 B, on a quiet small machine, with a cache of 128 MB | 16 to 18 µs against 15 to 27 without the cap, and 606 B written against 615. No gain: with two levels the cap is never reached. It guards a depth that we could not build. |
| No filter on the last level | The same | 117.5 B kept against 118.6, and 16 to 18 µs against 12 to 17. The byte is the gain; the times are within the machine's noise. |
| A cache that grows with the data | The same, with 2 MB against 44 MB, as for a store 64 times as large | 29 to 33 µs to 14 to 18 |
| | The model at 16 billion, three runs each in turn | A count 7.4 to 10.2 ms to 7.4 to 8.0; no change in a search |

## Merging

A merge is due when it grows its largest input 4.5 times. In a simulation of one shard of 16 billion records that writes each row 4.4 times, and leaves
at most 55 layers, most of them small and filtered. Reads want fewer, so spare merges take 4 MB/s more, wherever they remove most layers for a byte.
We first thought of a gentler rule for quiet shards. A load that hosts' limits hold back looks quiet, and would have written each row ten times.

A binary heap of cursors became a tournament over the keys' first 16 bytes, and the draft's sort a radix sort. The machine was too busy to time either
alone; a merge went from about 340 ns a row to 260 there. One worker for large merges fell behind at 8 billion, and a count then read 60 layers in 150 ms.

## Search

A search for three common words cost 300 to 1,700 ms in the model with either store, if it went through 10,000 posts. The time was not in the
index: each post cost a read of its owner, of its state, and of each other word. `Range.With` intersects in the shard, where consecutive posts fall in a
block that is decoded already.

## Deleted data

Pebble may keep a deleted value for good, in a table that nothing overlaps or a blob file with little garbage; the eraser's test shows both. Asking it to
rewrite every blob file with any garbage gives no moment at which that is done, and misses the tables. So a pass compacts everything, and lowers the limit
on blob files meanwhile so that values are copied. A purge leaves one mark among the app rows. It sorts first, so a merge knows the repo before it meets its rows.

## Stages that have been merged

Their blob files stayed: a node kept 137 B a record at rest after a load of 21M. The deletions are a few bytes, and never filled a level. Compacting both
layers' spans every 20 s gave 119 B, but 403 B of writes for 317, since a manual compaction takes in the live layers between two deletions. The stages' span alone gives 122 B for 317.

## A 2 GB repo

It took about 60 s after its download, on busy cores, once the scratch database was gone. Walking the export on a goroutine of its own gave 45 to 49 s. That walk
was then the bottleneck, and ran twice. Feeding the apps from the new packs, and looking for blocks 32 at a time, gave 39 to 40 s. No run had quiet cores.

On a quiet machine of eight cores, shared by three nodes and the simulator, the same code took 26 s, and later 20.4 to 21.5 s; with Larkfeed's lists of reactions, 23.6 to 25.5 s. So the miss was the busy cores.
The time is two passes, each bound by one core: the walk (2 µs a record: reading the file 40%, hashing again 23%) and the app with its sorting (2 µs). Running them together would halve it,
and would show an app records before their tree is verified.

## Where the bytes are

One node after a load of 15.3M records, with Larkfeed's version 1, in bytes a record:

| Packs | Index entries | Counters | Summaries, open layers, states | Deleted and not yet freed | On the disk |
|---|---|---|---|---|---|
| 78.8 | 17.5 | 14.0 | 1.4 | 15 | 127 |

The last but one is about 230 MB of merged stages and layers that wait for a compaction, and does not grow with the store: one node at 50M records kept 116 and 123 B in two runs. So the rows alone are 112 B at that size, and
the target of 110 cannot be met there without numbering the posts. At 16 billion, keys share more and Larkfeed's rows are 23 to 25 B, so 105 B in all. The lists of reactions in version 2 add 34 B at 50M and 17 at depth,
since each entry has the post's DID and TID, and the reaction's TID, nearly all of them random.

## What a read costs

The model's store at 16 billion, kept as it was after its due merges: 20 layers, four of them too large for a filter. On a quiet small machine with a warm page cache a count took 6.6 to 8.8 ms, and a search 79 to 90.
The 23 and 258 ms of earlier runs were busy cores and more layers. Another seed ended with 46 layers, and took 20 and 142 ms.

- **A count** is 83% Pebble's seeks, and over half is reading and checking a block of 8 KB for each key in each unfiltered layer. Larkfeed asks for two keys that lie apart. That is 500 such reads in 64 shards,
  so at 10 µs each the limit is 5 ms with four large layers. Putting a post's two counters side by side would halve it, but both of Larkfeed's versions share one layout.
- **A search** starts a cursor in every layer for each of four scans. Reusing the cursors' buffers gave 49 to 64 ms, in three runs each in turn. The rest is seeks and decoding, in equal parts.
  Three of the four scans only choose the rarest word.

We tried to time reads an hour after a load, and could not: the model's one shard carries the whole debt of a large spare merge, so nothing was merged in that hour.

## What is left

- While a load runs, a count reads 10 to 30 layers in each shard, and misses the target of 5 ms. Filters for large layers would be 14 GB at 16 billion.
- The load is now mostly the leader's own work: walking and hashing 35%, the app 14%, packing 12%, staging 7%. Merges are 6%, and Pebble's flushes and compactions 4%.
- Packs stay in Pebble's blob files. They are written once there, so segment files would save no writes.

## The load, measured again

`scenarios/load.sh` was run again once Larkfeed had its lists of reactions, and the pacer its share. Each pair of builds alternated three times on 32 cores, with today's simulator.

| Build | Records/s | CPU a record | Written | Kept |
|---|---|---|---|---|
| The first release | 240,000; 293,000; 317,000 | 57.1; 49.4; 49.8 µs | 774-793 B | 149-155 B |
| a7c554a, beside it | 666,000; 809,000; 695,000 | 19.7; 17.1; 18.5 µs | 414-454 B | 151-158 B |
| 0d4355b, which has layers and no lists | 623,000; 966,000; 862,000 | 19.2; 14.7; 16.7 µs | 320-375 B | 120-125 B |
| 3ae5f5c, beside it | 706,000; 658,000; 780,000 | 20.1; 20.4; 17.8 µs | 425-454 B | 149-159 B |

The layers had first measured 1.11 to 1.26M records/s at 12 to 14 µs, 3.5 to 3.8 times the first release. That did not repeat, even for 0d4355b, while the first release ran nearly as before.
The machine, the simulator and a few commits differ between the two measurements, and we did not find which matters. Against 0d4355b the median has fallen by 18%, which is inside that build's range, and CPU has
risen by a fifth. The lists alone cost 7% on one node. No profile was taken. The manual gives the lower figures.
