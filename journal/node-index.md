# One sorted index for each node

**Problem.** An app's rows lie in the shard of the repo that wrote them, in up to 132 layers, so a count or a search read shards × layers. By the model that is 22,600 block reads
for 25 uncached posts just after a load of 27 billion records, and 2,100 after four days of merging. In a prototype one index took 30 where the layers took 1,030.

## The design

**The index is a cache of each shard's first layers.** Published layers never change, so there is nothing to keep in step. A read is the index's runs, and then each shard's
remaining layers, in one snapshot. Twice a second a *taking* merges the new layers of all shards into one new run. As a rule only the open layer is left over, and that is in memory.

- A row's key is its app, name, repo and shard. So a counter's shares lie side by side, 64 of them in about 200 bytes, and a read keeps those of the shards that it was asked for.
- Each shard has a *cover*: how many of its layers the index has, and a random stamp. No merge of layers crosses it.
- **The manifest is a row in the store,** written in one batch with the covers. It lists the runs, and each shard's stamp. A cover counts only if the stamps agree.
- A run is up to 32 files. Each is a B-tree of pages, in the layers' own block format, with a checksum on every piece. Only the trees' nodes are cached, and the system's page cache does the rest.
- A large merge installs each file as it ends, and lets go of its inputs' files. So it needs a thirtieth of its size in free space, and not all of it.
- Private keys, `Lookup` and lists with a DID stay with the shard. They name a repo, so its layers' bitmaps already lead to them, and the index would only copy their bytes.

| Rejected, by reasoning | Why |
|---|---|
| Feeding a memtable from applied batches | It costs every commit on every replica, needs versions of its own for readers, and a replay after a crash. The open layers are that memtable already. |
| A manifest in a file, with each shard's applied position | After a power cut the index can be ahead of the store, which has no log of its own. A recovery may then write another history under the same positions. |
| A second Pebble | Its levels rewrite each row some thirty times ([layers.md](layers.md)). |
| One ID for an app in all shards | Shards number their own. They nearly always agree, and a read simply takes each ID's shards as one group. |
| Dropping the totals in memory | A hot count would cost a page in each run. And reads need them most while the index is being made. |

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
| Damage | A read or a merge that meets it twice empties the manifest. The read is asked again, and finds no index. The weekly merge reads every byte. |
| An upgrade | Nothing is taken before cluster version 7, so there is nothing to roll back. The last release would not have erased accounts from files that it does not know. After the raise, shards come in one by one. |
| A partial load | Nothing: the marks of gaps come from the shards. |

Bounds: runs are merged whatever they cost at 32, and backfill waits at 56. A taking has at most 1,024 layers. A read takes at most 512 unindexed layers at once, and otherwise goes shard by shard.

## When runs are merged

1. **For growth,** when the result is seven times its largest input. In a simulation up to 1.5 TB that writes a row 4.4 times after its taking, and leaves 20 runs.
2. **When reads have paid for it.** Each run counts the pages that readers take from it. A merge is due once the reads that it would have saved have cost as much as it does.
   So a load that nobody reads pays for nothing more, and a node under reads settles in minutes and not days. We first thought of a fixed rate, as the layers had, or of merging runs that have rested.
   The first takes four days at full size. The second writes each row 17 times in a load that hosts' limits hold back, since that looks like rest.
3. **For deletions,** as above.

## The shards' own layers

- **Merges no longer ingest,** up to 256 MB. No write of any shard becomes visible while Pebble ingests a table, and 89% of applies over 50 ms waited for that. They now go through the memtable, and a flush gives each layer tables of its own.
  Larger ones still ingest, since flushes would leave them in files of 8 MB for good. By arithmetic that is one ingestion for each 270 MB of app rows, where there was one for each few MB.
  We thought of putting the output into blob files, as stages are. Long-lived pages would there keep dead stages on the disk.
- **Spare merges stay, at a quarter of their rate.** We first deleted them. The model then kept 72 B a record in layers, where it had settled at 57. And a commit looks for its private keys in each layer that has its repo.

## What it costs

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

## What is left

- **Loads were slower** in three runs of `serve/deep`: 0.46 to 0.80 times the records a second, for 1.26 to 1.62 times the CPU. That is not traced. The suspects are the extra writes, and flushes that fall behind with the merges in them. On one node of four cores that held backfill in only 4 of 93 samples.
- Words have no posting lists. Their entries are rows like any others.
- Rankings still read each shard's layers.
- By the model, 2,500 cold counts a second have the whole index of 1.5 TB written anew twice a day, for good. A lower `readWorth` for large merges would trade that for more runs.
- The scrub does not read the runs. Damage is found by the read or the merge that meets it, and then costs the whole index.

## For counts of ranges, later

Every entry carries its repo and shard in the key, and a walk yields them in order without reading values or owners. So counting a range, or its distinct repos, is a walk into a bitmap.
The manifest has a format number, and an index of another format is made again. So the files can change without a migration.
