# One sorted index for each node

**Problem.** An app's rows lie in the shard of the repo that wrote them, in up to 132 layers, so a count or a search read shards × layers. By the model that is 22,600 block reads
for 25 uncached posts just after a load of 27 billion records, and 2,100 after four days of merging. In a prototype one index took 30 where the layers took 1,030.

## The design

**The index is a cache of each shard's first layers.** Published layers never change, so there is nothing to keep in step. A read is the index's runs, and then each shard's
remaining layers, in one snapshot. As a rule twice a second, a *taking* merges the new layers of all shards into one new run. As a rule only the open layer is left over, and that is in memory.

- A row's key is its app's ID and tag, its name, repo and shard. So a counter's shares lie side by side, 64 of them in about 200 bytes, and a read keeps those of the shards that it was asked for.
- Each shard has a *cover*: how many of its layers the index has, and a random stamp. No merge of layers crosses it.
- **The manifest is a row in the store,** written in one batch with the covers. It lists the runs, and each shard's stamp. A cover counts only if the stamps agree.
- A run is up to 32 files. Each is a B-tree of pages, in [packed blocks](posting-lists.md), with a checksum on every piece. Only the trees' nodes are cached, and the system's page cache does the rest.
- A large merge installs each file as it ends, and lets go of its inputs' files. So it needs a thirtieth of its size in free space, and not all of it.
- Private keys, `Lookup` and lists with a DID stay with the shard. They name a repo, so its layers' bitmaps already lead to them, and the index would only copy their bytes.

| Rejected, by reasoning | Why |
|---|---|
| Feeding a memtable from applied batches | It costs every commit on every replica, needs versions of its own for readers, and a replay after a crash. The open layers are that memtable already. |
| A manifest in a file, with each shard's applied position | After a power cut the index can be ahead of the store, which has no log of its own. A recovery may then write another history under the same positions. |
| A second Pebble | Its levels rewrite each row some thirty times ([layers.md](layers.md)). |
| One ID for an app in all shards | Shards number their own, and a read takes each ID's shards as one group. We guessed that they would nearly always agree. After a rolling change of collections they did not, and a small app's reads walked a large one's rows as zeros. So a key now has a hash of its app's name and version after its kind. Before the ID, it would have broken the order of a shard's rows. |
| Dropping the totals in memory | A hot count would cost a page in each run. Measured later, 25 posts take 12 µs with them, and 200 to 400 without. And reads need them most while the index is being made. |

## What happens to it

| When | Then |
|---|---|
| A write | It is in the open layer or a stage, which the read's snapshot has. The index plays no part, so no commit waits for it. |
| Hiding | Nothing. Each entry's owner is looked up in its shard, as before. |
| A power cut or a kill | The store goes back to a flush, and so do the manifest and the covers. Files are synced before they are named, and deleted only after a flush that no longer names them. Nothing is rebuilt. |
| A replica leaves, is rebuilt, restored or goes back | Its cover goes with its keys, so its rows in the runs stop counting at once. Reads use its layers until they are taken again. Each run knows its last taking, and each shard its first that counts. |
| A snapshot carries a cover to another node | The stamp is unknown there. Merges keep a cover true or delete it, so it is still right if it ever comes back. |
| A backup | It has neither covers nor files. |
| A purge | The mark becomes a bitmap in its run, which merges apply to older runs. A mark of an earlier replica is ignored: after a recovery that repo may be alive again. |
| The 30 days | A run with deletions is merged with all older ones a week after they were taken. |
| An erasure | After the shard's own merge, the node merges every run with a purge or with rows that no longer count, and waits until the old files are gone. That covers shards that have left. |
| A new version of an app | It has a new ID, and its rows are taken as any others. A dropped one's are left out by merges, and a run is rewritten for them once they are a fifth of it. |
| Damage | A read or a merge that meets it twice empties the manifest. The read is asked again, and finds no index. The scrub reads each file daily, and the manifest keeps when it last did. |
| An upgrade | Nothing is taken before cluster version 7, so there is nothing to roll back. The last release would not have erased accounts from files that it does not know. After the raise, shards come in one by one. |
| A partial load | Nothing: the marks of gaps come from the shards. |

Bounds: runs are merged whatever they cost at 32, and backfill waits at 56. A taking has at most 1,024 layers. A read takes at most 512 unindexed layers at once, and otherwise goes shard by shard.

## When runs are merged

1. **For growth,** when the result is seven times its largest input. Runs under 512 MB have filters, and wait until they are sixteen.
2. **When reads have paid for it.** Each run counts the pages that readers take from it. A merge is due once the reads that it would have saved have cost as much as it does.
   So a load that nobody reads pays for nothing more, and a node under reads settles in minutes and not days. We first thought of a fixed rate, as the layers had, or of merging runs that have rested.
   The first takes four days at full size. The second writes each row 17 times in a load that hosts' limits hold back, since that looks like rest.
3. **For deletions,** as above.

## The shards' own layers

- **Small merges no longer ingest.** The limit was first 256 MB, and is now 16, as below. No write of any shard becomes visible while Pebble ingests a table, and 89% of applies over 50 ms waited for that. They now go through the memtable, and a flush gives each layer tables of its own.
  Larger ones still ingest, since flushes would leave them in files of 8 MB for good.
  We thought of putting the output into blob files, as stages are. Long-lived pages would there keep dead stages on the disk.
- **Spare merges stay, at a quarter of their rate.** We first deleted them. The model then kept 72 B a record in layers, where it had settled at 57. And a commit looks for its private keys in each layer that has its repo.

## What it first cost

Single runs on four crowded cores, so trust the bytes and the counts.

| One node, a load of 10.8M records | CPU, µs a record | Written, B | Kept as it ends, B | 25 s later |
|---|---|---|---|---|
| 886c3343 | 16.7 | 508 | 151 | Not measured |
| With the index | 19.3 | 625 | 252 | 202 |

The 252 had replaced runs that waited for a flush of their own. They now go after any flush of the store, and a load of 8.2M records then ended at 199 B. The index itself is 54 B a record.
**So the limit of 1.4 times the bytes is met only just after a load.** The last release settles at 120 to 137 B, and against that the model keeps 1.5 to 1.7 times. That takes a smaller index, such as posting lists would give.

| The model's 64 shards, 12M records | Ingestions | Tables flushed | Time in flushes, s | Written, B a record |
|---|---|---|---|---|
| No index | 248 | 307 | 6.2 | 156 |
| The index | 149 | 270 | 5.9 | 195 |
| And merges through the memtable | 0 | 401 | 6.7 | 202 |

Takings were 12.5% of that last run's CPU, a third of it in fetching their layers. With every core busy they fell 1,400 layers behind. We did not time applies before and after.

With the index in place, the 64 open layers were most of a read: 42% of summing, and 70% of a scan. A count now tests one bit in each, and a scan searches an array of the keys' first bytes.

## What went wrong

- A merge read a run that an earlier merge had left half consumed from the start of its block, and so counted some shares twice. The model test found that in its first six seeds.
- Merges first waited while the store had over three memtables. A new store has that many small ones, and never flushes them, so they waited for ever.

## Paying less

Loads had fallen to 0.46 to 0.80 of their rate, for 1.26 to 1.62 times the CPU. They are bound by the bytes that they write, so each change below is one of those. [posting-lists.md](posting-lists.md) has the encodings.

**The shards' layers wait longer once the index has them:** for a growth of 20 and not 4.5, and for 40 small ones and not 20. This is the real planner on stages of real sizes, with each layer taken at once.

| A shard's layers | 22 MB | 300 MB | 2 GB | 24 GB, as at 27 billion |
|---|---|---|---|---|
| Merges of a row, before | 0.36 | 2.00 | 2.70 | 3.82 |
| Now | 0.33 | 1.15 | 1.98 | 2.27 |
| Mean layers, before and now | 23; 26 | 41; 40 | 42; 50 | 45; 60 |

The limit of 132 layers at first stayed as it was, and then held up a real load for 13% of its time: the model has no layers in the hands of slow takings. That limit now counts only those that the index lacks, and 220 is for all.

This gains nothing in a scenario of 25M records. A shard whose index is lost goes back to the old rule, and is slower to read until it has been taken again.

**Spare merges leave one repo's stage alone.** After a load of 8.9M records they took a node from 196 B a record to 210 in five minutes, and wrote 49 B for it: a stage's bytes leave the disk only with its file.
They stay for the layers of commits, in each of which a commit may look for its private keys.

**Merges over 16 MB ingest again.** Through the memtable, compactions wrote them a second time, which was 20 to 40 B a record.

**Runs.** `BenchmarkRunsAtFullSize` plays these for 27 billion records. Each line adds to the one before.

| | Merges of a row at 25M records | At 27 billion | Blocks for 25 counts, mean of the load's last quarter |
|---|---|---|---|
| Packed blocks | 1.66 | 4.4 | 790 |
| Small runs wait until they are sixteen | 0.81 | 4.0 | 594 |
| Takings wait until they are full, in a load that nobody reads; filters for all runs under 512 MB | 0.8 | 3.5 | 579 (median) |
| A worker for each size of merge | 0.8 | 3.7 | 481 (median) |

A growth of 8 or 9 saved at most 0.4 merges, and needed more runs than are allowed. Waiting for sixteen first made a crowded index merge its two cheapest runs over and over, for 6.4 merges of a row; a crowded one now does not wait.
The first rule for full takings looked at one tick, and a load's pauses defeated it: 21 runs where there are now 2 to 5.

**The figure just after a load is one instant.** It is 631 blocks, the median is 481, and the worst moment of the last quarter has 884. We had quoted 605 for the old rule, whose mean was 790.

**A merge that readers pay for costs more, the less it adds to its largest input:** by the root of that input over the rest. The old rule took the run that it saved for gone, but commits make another in minutes.

| Under 2,500 cold counts a second, on the fourth day | Blocks | The index is written, a day |
|---|---|---|
| Before | 67 | 2.3 times |
| A price that grows with the root of the size, from 32 GB; from 4 GB | 91; 149 | 1.9; 1.1 |
| The price by growth (kept), alone | 75 | 0.4 |
| With all the changes | 65 | 0.2 |

The weekly rewrite adds 0.14 to each.

### Together

`scenarios/load.sh` on one node of four busy cores, 17.1M records, one run each, a minute after the load. Written bytes are those passed to `write`. The new build also writes packs and stages only once, and its Larkfeed has 3 B more of rows.

| | CPU, µs a record | Written, B | Kept, B | Of which packs, layers, index |
|---|---|---|---|---|
| 886c3343 | 10.4 | 387 | 158 | |
| Now | 11.2 | 209 | 190 | 83; 57; 50 |

That is 1.2 times the bytes. But 886c3343 still held replaced layers then, and settles at 120 to 137 B, against which it is 1.39 to 1.58. So does ours: 11 B of its layers are copies of small stages whose files have yet to go.

## The rest of what grows, checked again

| Matter | At 27 billion records |
|---|---|
| Comparing app rows | Digests and rankings now read layers with the merges' tournament, and the second one is deleted. A row takes 120 to 150 ns in 51 to 55 layers. With 4.8 rows a record, both replicas and the rests, a pass is two or three days. |
| The followers' ranking | 4 to 6 ns for each record of the mirror, where it was 9: two or three core-minutes, and so an age of 40 to 60. Larkfeed counts its leaders anew ([rankings.md](rankings.md)). Moving it to the index would delete nothing, since the calls for single shards must stay for mixed clusters. |
| A new version of an app | About 3 TB beside 5.1, within the 10 TB that the sizing guide advises for that. |
| Open files | The index has at most 33 files for each of up to 56 runs. The store takes all of the limit above 65,536. |

## What is left

- One damaged page still costs the whole index.
- An index that nobody reads stays in many runs, and so is about 6% larger than it would be in one.
- At 70 billion records the model has 1,100 blocks just after the load, and 104 on the fourth day.

The manifest has a format number, and an index of another format is made again. So the files can change without a migration.
