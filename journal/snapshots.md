# Snapshots are pulled, and written in place

**Problem.** A shard is about 90 GB. Its snapshot has to stream, resume, yield, and survive a crash at any
point, in a store with no WAL that other groups are using.

**Pulled.** Raft's snapshot message only says where the leader's log starts. The follower asks for the data,
and holds the only record of progress. The leader keeps a Pebble snapshot for a minute after a break, and
offers again every half second, so no failure needs handling on its side.

**In place.** The choice was between ordinary batches and staged tables with one `IngestAndExcise`. Only the
first was built, and later joined by tables ingested in place (below). It needs no second copy on disk, goes through the store's own value separation, and
resumes for free: each batch carries the last key, and a crash leaves a prefix of the batches. It ran at
217-238 MB/s with 32 KB values and 130-153 MB/s with 100-byte values (shared machine), which is near the
default pace of 200 MiB/s.

**Yielding is a quarter of the pace, not a stop.** Backfill keeps a node on the edge of strain by design, so
a snapshot that waited for calm might never finish.

**A wrong guess.** Discarding a damaged replica was first a range deletion and a new snapshot. Reads were
right afterwards. But a test that flipped one bit in a real table showed that compactions still read the
deleted block, and fail on it. The range is now excised. Pebble's `Excise` also takes keys from under open
snapshots, so it waits for older views to close. Damage in a block that two groups share, or in a table's
index, is not tested and probably not cured; replace the node then.

**Tables for small rows.** With Larkfeed's real rows a rebuild was slower than that benchmark. The receiver said "flushing is
behind" 36-53% of the time, which quarters the pace, and compaction took 44% of its CPU. A second node joining
2.8 GB of data, four cores each on one machine:

| Receiver | MB/s |
|---|---|
| Batches only | 107, 88, 97 |
| Tables only (the commit "replica: ingest a snapshot as tables") | 169 |
| **Tables for runs of small rows, batches for large values** | 137, 137, 140 |

The fastest lost on reading, not on a measurement. Pebble writes blob files in a flush, and a compaction that meets any blob
reference leaves inline values inline. So ingested packs would be copied by every later compaction of their range. With three nodes
under 2,000 commits/s, a wiped one was balanced in 7.0 s against 11.1 s, and lag was the same (one pair).
A table is durable at once, while the mark that the replica is hollow sits in a memtable, so a flush comes before the first.

**An iterator is not a snapshot.** One iterator served a whole dump. It keeps every memtable and table of its time, of all
groups, and a full shard takes an hour when eight are sent at once. Now each reads 4 MB and closes. This was found by reading; no run was long enough to show it.

**A wrong guess about backups.** I took 145-168 MB/s for one core's limit and read four spans at once: 148-164. The limiter's burst was
one chunk, so every pause lost its allowance. With a tenth of a second it is 201-209, the cap. The four readers stay for
busy nodes and slow disks, where their worth is not measured.

The limits on a snapshot's log, its pace and the way of large values have changed since: see [rebuilds](rebuilds.md).
