# Snapshots are pulled, and written in place

**Problem.** A shard is about 90 GB. Its snapshot has to stream, resume, yield, and survive a crash at any
point, in a store with no WAL that other groups are using.

**Pulled.** Raft's snapshot message only says where the leader's log starts. The follower asks for the data,
and holds the only record of progress. The leader keeps a Pebble snapshot for a minute after a break, and
offers again every half second, so no failure needs handling on its side.

**In place.** The choice was between ordinary batches and staged tables with one `IngestAndExcise`. Only the
first was built. It needs no second copy on disk, goes through the store's own value separation, and
resumes for free: each batch carries the last key, and a crash leaves a prefix of the batches. It ran at
217-238 MB/s with 32 KB values and 130-153 MB/s with 100-byte values (shared machine), which is near the
default pace of 200 MiB/s. Ingesting would spare the receiver's compactions, and is the thing to try if
rebuilds hurt live traffic.

**Yielding is a quarter of the pace, not a stop.** Backfill keeps a node on the edge of strain by design, so
a snapshot that waited for calm might never finish.

**A wrong guess.** Discarding a damaged replica was first a range deletion and a new snapshot. Reads were
right afterwards. But a test that flipped one bit in a real table showed that compactions still read the
deleted block, and fail on it. The range is now excised. Pebble's `Excise` also takes keys from under open
snapshots, so it waits for older views to close. Damage in a block that two groups share, or in a table's
index, is not tested and probably not cured; replace the node then.
