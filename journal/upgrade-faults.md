# An upgrade under faults, and on a real directory

The upgrade from format 1 had tests of its parts, and none that interrupted it. Now the released directories are opened with no network at all, killed at eleven crash points in turn, and
copied as a power loss would leave them before each sync. `go test -run PowerLoss . -power-losses 1000` checks every one of those; by default it is four for each directory.

## What that found

- **A store that would not open.** Pebble writes a new manifest, creates the marker that names it, and only then syncs the directory. A file system that keeps the later name and loses the earlier
  leaves a store without a manifest. Journalling file systems keep that order, but nothing promises it. The store now syncs the directory before any marker. This was in the first release too.
- **The old rows stayed on the disk.** A range deletion frees nothing until a compaction meets it, and a quiet node does not even flush it. The documented "one shard's app rows" was a guess.
- **The progress was 0** until a shard had had a leader.
- A test hung in one run of five. That was Pebble's in-memory disk, whose `Lock` and `Link` can each deadlock with `CrashClone`. Package `memdisk` keeps them apart.

## Freeing the old rows

A directory that the first release had loaded: one node, 64 shards, 15.3M records, 1,912 MB. The node was killed once on the way. One run each, on four busy cores.

| After a shard is rewritten | Time | Most disk | At the end |
|---|---|---|---|
| Compact its range | 355 s | 2,185 MB | 1,699 MB |
| Compact once a fiftieth of the store waits (kept) | 261 s | 2,189 MB | 1,699 MB |

Nearly all of that time, and of the 277 MB, is Pebble pushing level 0 through its base level before it reaches the range. That costs the same in a store of any size. So a store under about 3 GB
needs more than a tenth, and one of terabytes about 3%, by arithmetic. `Excise` would be immediate, but takes the rows from under an open snapshot, and so from a backup or a rebuild.

In both runs 1,060 answers were as the first release had given them, during the rewrite and after it, and no byte was fetched. A directory that was stopped in the middle of its load gave the same answers once it had loaded the rest.

Those runs kept Larkfeed's version 1. With version 2, which is built from the stored records beside it, the most was 2,809 MB. That run also fetched 120 MB, because its simulator listed made-up heads.
