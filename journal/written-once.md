# Packs and stages are written once

**Problem.** A load is bound by the disk. A pack went to the Raft log, then through the memtable into one of Pebble's blob files. Each flush made a few of those, so a node with 27 billion records would have had 270,000.

**Floor.** A record's packs and stages are about 140 bytes, and each must reach each disk once. This entry is the store's half. [Side-loaded entries](side-loaded-entries.md) is the log's, and has the runs.

## The design

`internal/store/bulk` has append-only files for each shard: of packs, up to 256 MB, and of stages, up to 16 MB. A value of 1 KB or more lies there. Its row has a ref of 20 bytes, with a checksum of the key and the value.

| Rule | Why |
|---|---|
| All files are synced before Pebble flushes. | The store has no WAL, so this one place keeps it from naming bytes that a power cut can take. A live entry's values are appended with no sync. |
| Whoever holds a ref outside the store pins its file. | The log, a change being prepared, a snapshot being installed. |
| No file is appended to after a restart. | A torn write then lies behind all that is named, so there is nothing to recover. A start lists the directory and reads no file. |
| Nothing counts live bytes. | The collector reads a shard's refs. If a file was sealed and unpinned before that scan, no new ref to it can appear, so the scan needs no snapshot. |
| A file goes after a flush, once older snapshots and iterators are closed. | A merge deletes its stages with no log entry, so a crash can bring them back. |
| A move replaces a ref only if it is unchanged, under a lock that commits take too. | A fold or a purge may have come between. |

A shard's packs may be a fifth garbage, as in the blob files, or a twentieth on a tight disk. Then the emptiest files are rewritten. A file of stages is rewritten only if half of it is dead and it has stopped dying, so most die whole.

## Options

| Option | Why not |
|---|---|
| Counts of live bytes, kept in the same batch | Every deletion would first read the refs that it kills: overwrites, range deletions, a wiped shard, an excised block. One missed path leaks for good or deletes live data. A scan costs 120 ns a ref, so about 0.4 s for a full shard. It runs every two hours or so, which is 0.3% of a core. |
| Punching holes, with no moves | No lock and no rewrite. But idle repos keep every file alive, so their number grows without bound. A 10 KB pack wastes up to 8 KB of partial blocks, and it is not portable. |
| Files for the whole node | Far fewer syncs: a load now makes 2.5 times as many writes to the device, and twice the flushes. But each sweep would read 64 times as much, a dropped shard would free nothing until all was rewritten, and one bad file would rebuild every shard. |
| Tables that Pebble ingests | A table must be finished before its entry is applied, and 2.1 cannot ingest blob files. |
| Keys beside the values | Files could be collected with no scan, and salvaged with no store. That is a lookup for each value in place of a scan, and the records are useless without the states. |

Only the first was measured; the rest is arithmetic.

A view is only a Pebble reader, made in about 80 places. So `bulk.Of` finds a store's files from its reader, and reads the one private field of a snapshot that names its store. If Pebble renames that, every test fails.

## Figures

| | Before | Now |
|---|---|---|
| Written for a record, at the device | 382 to 392 B | 231 to 244 B |
| CPU for a record, on 8 cores a node | 22.7 to 27.6 µs | 18.8 to 23.3 µs |
| The files alone, with the whole entry still logged | | 377 B, 18.8 to 21.8 µs |
| Getting a 10 KB pack that the block cache has | 4.0 µs | 5.5 µs |
| One that only the page cache has | 16 to 18 µs | 8 µs |
| Files of packs at 27 billion records, by arithmetic | 270,000 | 8,600 to 11,000 |
| Opening an empty store with 12,000 such files, warm | | 0.09 to 0.12 s |

The first three rows are from the log's entry. The others are `go test ./internal/store/bulk -bench .` on four busy cores.
A later build, with and without the files, wrote 213 B against 434 B by `scenarios/load.sh` (one pair of 18.8M records). That count overstates the log's share, and so the gain.

## What each event does to the files

| Event | Effect |
|---|---|
| Hiding, a partial load | None. An abandoned copy's rows are deleted, and a sweep finds the garbage. |
| Erasure, and the 30 days | After the tables, a pass seals all files and rewrites each that has one dead byte. If the log pins one, the log is replaced. |
| Backups | They hold whole values, so their format is unchanged. A restore at version 7 fills the files. |
| Damage | A bad checksum, `EIO`, or a file that is short or missing fails the read, as a blob file did. The repo is fetched or the shard rebuilt. A move writes zeros for a bad value and keeps its old checksum, so it hides nothing. Each append first checks that its file is still there. |
| A salvage | It opens the files as they are. A damaged value costs that pack alone. |
| An upgrade | No file is made below version 7. Older packs stay in their blob files until a fold, a rebuild or a restore writes them. |
| A full disk | A move uses at most half of a compaction's room. Dead files need none. |

## Wrong guesses

- **A pass's mark was the highest file's number.** On a quiet node two passes then had the same one, and the second trusted the first's finding that a file was clean. A purged repo stayed on the disk. A cluster test caught it only on a busy machine. Marks now always rise, and a random test searches the files after each erasure.
- **A move can outlive a deletion.** It may read a value, and append it after the mark. So a mark waits for the collector.
- **Blob files showed that a store had data.** Without them, a node that had lost all its tables took its directory for a new one.
- **The racing test proved the moves safe.** With the comparison of refs taken out, it passed in one run of two. A test now writes at that very moment. Seven other planted bugs failed at once: each missing sync, flush, lock and wait.

`TestPowerLoss` copies the disk before each change to these files, and each creation or sync of Pebble's, and replays the log on every copy. A third of the virtual seeds make a pass every ten seconds.

## Left open

- Pebble tells only its oldest snapshot, so a long view keeps every file that dies meanwhile, of all shards. During a load, a backup costs about 50 bytes for each record loaded while one shard is read. Moves stop at 4 GB.
- The guards for blob files stay, since older packs and large entries of the change log lie in those. So does the merger's compaction of the stages' span, which version 7 hardly needs.
- An upgraded node keeps its many blob files until the eraser's pass gathers them.
- Nothing ran at full size, or on a cold disk. The collector's writes under weeks of folds are not measured.
