# The Raft log is append-only files, not a second Pebble

**Problem.** Backfill puts 100 MB/s and more through every node's log, and the data store then writes
the same bytes again. The starting design kept the log in a second Pebble. A log entry is written once,
seldom read and deleted seconds later, so memtables, flushes and compactions buy it nothing.

Both write paths ran the same work: 10,000 rounds of one sync, each with 13 entries of 1 KB and every
fifth with one of 512 KB, trimmed 1,000 rounds behind. Three alternating runs, on a shared machine:

| Log | CPU, ns a byte | MB/s | Disk bytes a byte | Worst round, ms |
|---|---|---|---|---|
| Pebble, no compression | 12.3-13.4 | 153-188 | 3.5-3.6 | 10-19 |
| Pebble with value separation | 9.6-10.2 | 127-185 | 1.9-2.0 | 11-17 |
| Segment files (kept) | 1.2-1.8 | 223-482 | 1.1 | 4-15 |

At 100 MB/s that is a whole core against a sixth of one. The Pebble side was built only as a write
path, never under Raft; it is `raftlog/rival_test.go` in commit 6800c0d.

No library was tried. The log has to interleave hundreds of groups under one sync, trim each on its own,
and run on Pebble's `vfs.FS` so that power loss can be tested, and I knew of none that does all three.

**What sharing files costs.** Space returns a segment at a time, so one group can hold everyone's.

- A group with no leader has unapplied entries that may never be trimmed. Once the log is over its limit,
  they are copied to the newest segment. Replay has to treat a copy as a move and not as an overwrite, or
  a torn copy would cut off acknowledged entries.
- A 90 GB snapshot pins the log for minutes, while all groups write. Rewriting old segments to keep one
  group's entries would work. It was simpler to let a pin go to twice the limit and make backfill yield,
  which cuts the log's growth to the live stream's.
- A limit in bytes is not enough. 16 GB of 200-byte entries would need over 1 GB of index, so there is a
  limit of 4 million entries too.

**Trimming.** The data store has no WAL, so the applied index is not safe to trim to. Rather than force
flushes and remember what they covered, the index is read back with an iterator that skips memtables
(`OnlyReadGuaranteedDurable`). Planting the bug of reading it normally fails 7 of 16 fault seeds.

**A wrong guess.** Three memtables were taken to mean that flushing is behind. A new Pebble starts with
256 KB ones and flushes none until they add up to half the full size, so an almost empty store held
backfill for 13 s in the demo. Strain now needs a flush to be running.

The limits on a snapshot's log, its pace and the way of large values have changed since: see [rebuilds](rebuilds.md).
