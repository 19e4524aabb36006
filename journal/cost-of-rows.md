# The cost of rows

**Problem.** A commit wrote 8.4 rows on each replica and a small repo 42, of which 28 were the app's. A row cost 2 to 4 µs to find its place in the memtable's skip list, and
about as much again to be flushed, compacted and read for a merge. The aim was half the CPU of 137e834 for both. **A small repo misses that: it takes 0.66.**

**Method.** Unless a figure says otherwise, three nodes with Larkfeed's version 3 shared three cores of a busy machine. They loaded 60,000 repos of 6.6 records into 16 shards, or took 2,800 commits/s in 12.
Costs are from profiles, in µs of all nodes for each 55 µs of signature checks. The total for one build still varied by up to a fifth, so trust the parts that a change touches.

## App rows in bundles (kept)

| Option | |
|---|---|
| One row for an entry's app rows, which each replica sorts when it merges the layer | Three sorts, and every closed layer needs an index until it is merged |
| A stage for each entry | Fifty layers a second in each shard |
| **One row for each entry, and the leader sorts the layer into a stage as it closes** (5d4e445c) | One sort, and one layer to index. The rows pass through the log twice. |

| Each by itself, one run | Apply | Flush | Sorting | All |
|---|---|---|---|---|
| A small repo | 179 to 63 | 49 to 26 | 6 | 858 to 727 |
| A commit; the later run had version 4, which writes a row more | 84 to 42 | 21 to 10 | 2 | |

We had expected the readers' index to be the hard part, with hooks in applying, snapshots and restores. It needs none. One lead writes all of a layer, and what commits is a prefix of what it proposed.
So a random mark of the lead and a number name a bundle's bytes everywhere. A reader seeks the newest bundle that it can see, adds what the index lacks, and ignores later versions.

A new leader does not sort its predecessor's layer. That would put a read before every failover, and one damaged bundle would stop a lone node's shard.

At first the entry that closes a layer left out its own bundle. But the stage omits a counter that has come back to zero, and the readers' totals learn from bundles which counters have changed.

| What it costs, for a nearly full layer (`BenchmarkOpenLayer`) | Rows | Bundles |
|---|---|---|
| 25 sums | 62 to 67 µs | 15 to 16 |
| A scan of ten | 22 to 23 µs | 11 |
| The first scan, if nobody has read the layer | 16 µs | **7 to 8 ms** |
| Memory on a replica that reads it | In the memtable | 1.3 MB |

So a rare search during a fast load pays up to half a CPU-second over 64 shards. The layer closes at half the earlier size for that reason. Erasure, merges and snapshots see
no new kind of layer, and a backup must only filter a former lead's bundles. Their times were not measured again.

## A leader's reads of private keys (kept)

Once Larkfeed counted accounts, each like read a private key. That took the app from 8 to 78 µs a commit: 29 to read the list of layers, 11 to find the newest bundle, and 21 for the key.
The leader wrote both of the first two. It now keeps the open layer's private keys, and the last list that had all it has published (16f80e5d). The app takes 28.

The list needs no word from the merger. A merge changes no answer, so a filter's "no" stays true, and a layer that has been deleted is noticed by the seek that looks into it.

## Requests (kept)

Each was copied three times, had its traces joined by reflection, and hashed its server's certificate (662b4ac0). Growing stacks fell from 19-23 to 10-16 µs. The rest is under the noise,
and the simulator has no TLS to show the hash.

## In a deep store

`BenchmarkRowsAtDepth` writes one replica's other rows into a store with a part of the shards, and that part of the memtables and levels. Each figure is one run, for one replica. Its times vary by a fifth.

| 2 shards, as for 10M repos | A load: µs | B written | A commit: µs | B written |
|---|---|---|---|---|
| As it is | 74 | 6,500 | 35 | 2,480 |
| No compactions for dense deletions | 71 | 6,130 | 41 | 3,160 |
| That, and a first level of 256 MB for 512 | 82 | 7,130 | 40 | 3,110 |
| Those, and tables that end before and after the change log and the packs (293751e1 is the like) | 57 | 4,020 | 30 | 1,610 |

The fences work, since a table with nothing but new packs moves down unread. But it then stays as small as it is: the last level had 209 tables for 12. By arithmetic a full node would gather 300,000
for its packs, and as many for three days of log. A fence before each region alone keeps the count down, and gained nothing.

**Wrong guess.** We first shrank the tables with the levels. Turning off compactions for dense deletions then saved 40% of a load, and we nearly kept that. But a shard's rows are not shrunk in the model, so a fetch queue's deletions
had filled whole tables, as they never would at full size.

| 8 shards, as for 1.6M repos and 8M commits | A commit: µs | B written |
|---|---|---|
| As it is, in two runs | 40; 45 | 2,220 |
| Tables an eighth as large; a first level of 128 MB; both | 39; 36; 36 | 2,140; 2,070; 1,850 |
| Both, and values from 256 B in blob files. A load then took 82 µs for 46 to 57. | 33 | 1,350 |
| As a bound: 120 B by the repo's number in place of its state | 36 | 1,910 |
| As a bound: no change log | 27 | 960 |

Each of those settings made a load write more, so none was kept. A short row for what a commit changes would save 12 to 28 µs over three replicas. Every read of a state would need two rows, and a salvage would
have to know that a state without its short row is stale. It was not built, and is the next thing to try.

### The change log in bundles (built, and removed)

The changes of one entry shared a row of up to 4 KB, which is large enough for the blob files (2b0295be). With trimming and folds in the model:

| | A commit: µs | B written | Kept for a repo, B |
|---|---|---|---|
| A row for each change | 43 | 2,240 | 2,480 |
| Bundles that stay under 1 KB, and so in the tables | 43 | 2,310 | 2,470 |
| Bundles in blob files | 38 | 1,740 | 2,710 |
| The same, with blob files rewritten at 5% of garbage for 20 | 39 | 1,740 | 2,550 |

That is 4% of a commit's CPU for 3 to 9% of the disk, since trimmed changes stay in the files that they share with packs. Erasing one change would rewrite its bundle too.
At 3,000 commits/s the gain is a twentieth of a core, and the price 80 GB or more on each node.

## Why a small repo is not halved

`REPOS=400000 scenarios/cost.sh repo` ran at full size: three nodes of 8 cores and 64 shards, on 32 AMD EPYC cores. The builds alternated, with one simulator, and both were being profiled.
19ef900a has the above, and also that day's work on merges and on the way to the log.

| | 137e834 | 19ef900a |
|---|---|---|
| CPU for a repo, µs | 1,432; 1,350; 1,266 | 895; 861; 888 |
| Repos a second | 12,100; 13,100; 13,500 | 19,600; 19,400; 19,700 |
| Written by all nodes, KB | 35.3; 33.9; 33.9 | 25.2; 25.3; 24.5 |
| Of the middle run, for each 55 µs of signature: applying; flushing; compacting; merging and sorting | 272; 83; 77; 34 | 82; 33; 60; 10 |
| HTTP | 129 | 119 |
| The repo's queue, its entry and its reads | 159 | 105 |
| All else | 374 | 300 |

Half would take four fifths of what is left of the store's cost, and nothing that we tried comes near that. The small set-up has less compaction, and shows the rest:

| Two runs of each, in turn | 137e834 | Just after 662b4ac0 | And with a client of our own |
|---|---|---|---|
| Applying, flushing, compacting, merging | 357-362 | 158-161 | 144 |
| HTTP | 119-121 | 126-131 | 83-87 |
| The repo's queue, its entry and its reads | 119 | 116-121 | 102-103 |
| Raft, its log, and calls between nodes | 89-106 | 91-93 | 81-87 |
| Listings, the export, permits and jobs | 92-97 | 97-105 | 95-96 |
| The collector, stacks and the scheduler | 76 | 67-70 | 49-51 |
| The signature and the key | 65 | 64-67 | 62-63 |
| Packing and the app | 38-43 | 39-42 | 34-40 |
| All | 968-991 | 774-791 | 659-673 |
| All, by the kernel's count | 878-1,049 | 721-743 | 684-727 |

If the store cost nothing at all, a repo would there still take 0.63 of what it did. What is left is flat: outside the signature, the store and HTTP, no function of ours has over 1%.
We take most of it for cache misses, since a repo is touched by four events seconds apart and by half a dozen goroutines. No hardware counters could confirm that.

| Tried | Result |
|---|---|
| HTTP/1.1 on the job's own goroutine (cc8e9666), the last column | 4 to 15%, and still two thirds. A real one needs TLS and a pool of its own, and would gain nothing at a host that speaks HTTP/2. |
| Entries every 80 ms for 20, in 64 shards | 766 and 785 against 818 and 878. Beside live commits the entries are there anyway. |
| Huge pages for the memtables, for the third time | Applying took 199 against 179 |

Fourteen rows are left: three states, four for the queue, one or more tallies, and one each for the identity, the owner, the host's list, the load, the change and the pack. Each is worth about 1% of a repo.
One of the states is for the relay's list, and is written only if that list shows no inactive account.
