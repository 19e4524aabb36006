# What a load writes, and one budget for it

**Problem.** In the main job a node wrote 50 to 69 GB to keep 9 to 12. A review found three faults in how writes were admitted: flushes took equal turns at the disk with merges,
one slow sync a second cut the log's window to a seventh, and a repair waited 2 s behind 200 loads.

## The budget

The log's window and the disk's bytes are now two instances of one type, `sched.budget`: a semaphore that the classes share by their weights.

| | Before | Now |
|---|---|---|
| A slow sync | Cut the window and the disk's room by a third, down to an eighth, for many seconds | Nothing. The log no longer reports its syncs. |
| A flush | Had one turn among all files | Waits for no turn. It has one piece of 1 MB on its way for each of its files. |
| A repair behind 400 loads | First come, first served | Waits for one entry at most. Hurried loads go between repairs and other loads. |
| One full memtable waits for another's flush | Strain: all loads stop, in the whole cluster | This node's window is a quarter. |
| Two wait | Merges brake | Strain, and merges brake. Three more would stop all writes. |
| Merges that are behind | Took no steps, whatever commits waited | Take steps like any other work. |

| Rejected | Why |
|---|---|
| Strict order of the classes | A purge or a migration would wait for the whole load. |
| Merges draw on the log's window too | Entries keep their room while a disk is full or a shard has no majority. Merges must go on then, since they free space and end strains. They draw on the disk's budget. |

The markup was added for a disk capped at 400 MB/s, and never measured apart from the turns. **The new budget has not run on a capped disk.** A sync of the log now finds at most 3 or 4 MB in front of it, where it found 0.25 to 2.
The budget's gain for a load was not measured alone: it landed among many other changes. Its tests show the table's third and fourth rows, and the second.

## Where the store's CPU goes

Shares of three nodes' CPU in `main-job.toml` on 39da95b2, from 27 profiles late in the load:

| Seeks and gets | Compactions | Planning merges | Flushes | Inserts | Merges of layers | Takings | Merges of runs | Sweeps of the bulk files | Surveys of the shards |
|---|---|---|---|---|---|---|---|---|---|
| 12% | 9.0% | 3.7% | 2.6% | 2.6% | 2.6% | 2.3% | 2.2% | 1.4% | 1.3% |

Two of those were waste.

- **Planning.** Each job's end searched all pairs of layers in all shards again, for both kinds of plan at once. One search of 80 layers went from 94 to 5.7 µs, and gave the same plans for 20,000 random shards. A shard with no plan is now skipped until its next survey.
- **Sweeps.** A stream rested by the size of its files. But a sweep also reads the packs under 1 KB, which lie among the refs, so every small repo's records went through the block cache every 10 s. Each now counts as 32 KB of files. At 25,000 small repos in a shard that is a twentieth as often.

## The bytes, by cause

One node in one whole run of `main-job.toml` on 5f3677dc, which has the budget and the two fixes above. It loaded 3M repos in 865 s,. A patched build counted the bytes passed to `write`.

| Compactions | The log | Flushes | The index | Packs | Stages | Large merges | All |
|---|---|---|---|---|---|---|---|
| 23.3 GB | 15.2 | 9.9 | 8.4 | 4.8 | 3.9 | 2.5 | **68** |

That is 23 KB a repo, where 39da95b2 had written 50 GB to the device for the first 1.6M. Today's device figure is about 80 GB, so 27 KB against 31. **The bytes hardly fell.**
Strain no longer limits the load: the three nodes had one in 2 to 6% of their samples, "flushing is behind" in under 1%, and none of one node's twenty goroutine dumps had a wait for either budget.
Planning has left the profile. But merges of layers were 7.0% late in this run, where they had been 2.6% at half the repos and half the rate, and we did not trace that.
About 4 GB or more of the flushes were small merges' pages, in over a hundred tables for each flush. Taking those out of the memtables is the next thing to build.

## Pebble's shape

We recorded every batch that one node committed in a load of 320,000 small repos, and played them into an empty store: 1.1 GB in 6.5M rows. For depth it was played four times over with other keys, with a seek and a get for each repo.
**Each line is one run on four crowded cores,** where a repeat differed by 5%. Bytes are those passed to `write`.

| Four times over | CPU, s | Inserts | Flushes | Compactions | Reads | Written, GB | Mean levels read |
|---|---|---|---|---|---|---|---|
| As it is (kept) | 243 | 51 | 27 | 65 | 50 | 9.6 | 4.7 |
| Level 0 twice as deep | 245 | 51 | 26 | 58 | 60 | 9.1 | 6.9 |
| A base level of 2 GB, not 512 MB | 255 | 50 | 26 | 82 | 42 | 11.8 | 3.6 |
| Of 192 MB | 221 | 48 | 25 | 55 | 48 | 9.7 | 4.6 |
| No compression above the last level | 233 | 52 | 23 | 56 | 50 | 12.1 | 4.6 |
| Memtables of 256 MB | 194 | 54 | 23 | 35 | 39 | 7.3 | 4.0 |
| Small merges' pages outside Pebble, counted once | 209 | 53 | 24 | 48 | 40 | 7.4 | 3.3 |

| Once, with no reads | CPU, s | Inserts | Flushes | Compactions |
|---|---|---|---|---|
| As it is | 29.1 | 11.5 | 7.7 | 5.7 |
| Each batch sorted first | 29.6 | 10.3 | 6.1 | 6.6 |
| Memtables in huge pages | 26.4 | 10.2 | 6.5 | 4.9 |
| Memtables of 32 MB, with the pages outside | 31.0 | 8.3 | 7.4 | 9.5 |

So **a row costs a replica about 4.4 µs, and no option changes that by more than a fifth.** We had expected a third or more from the levels' sizes. A small repo had 21 rows, of which four were states and three tallies, and fewer rows are the larger lever.

- Larger memtables gain most, about 5% of a node at depth. They cost 256 to 512 MB, and a node may grow by only 1 GB beside a 2 GB repo. That scenario was not run with them.
- Small merges' pages are 40% of the memtables' bytes, so they bring flushes and compactions forward. In the bulk files each sweep would have to read past the large merged layers, which share their span. Ingesting them holds up all writes. Neither was built.
