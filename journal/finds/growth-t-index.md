# Packed rows, the cold start and the disk's turns

A model-run test of [the packed rows](../posting-lists.md), [the cold start](../cold-start.md#at-full-size) and [turns that count bytes](../the-slower-load.md), on real processes and four busy cores.

## Bug: a small mirror's commits waited behind 8 MB

| Promise | Trigger | Cause | State |
|---|---|---|---|
| A commit takes at most five seconds, during a load too. | Under one commit a second, a load in 64 shards, and a disk that is short of operations. | A second after each commit the node had nothing to yield to, and allowed 8 MB on their way. That is up to 128 small syncs in front of the log's, where it had been two. Nodes also found themselves unfit. | Fixed: the room for commits lasts a minute after one. |

The slow disk was one queue for each node, built into a copy of the program, in front of the log's syncs and of each piece. It leaves out reads, and the sync at a file's end.
These runs had three nodes, 10 MB/s and 50 ms an operation, and 36 commits in 45 s. About half of those found their repo loaded, and were timed.

| Build | Slowest commit, s | Nodes that became unfit | Records/s |
|---|---|---|---|
| Two turns | 0.42 | 0 | 5,700 |
| Bytes, in two runs | 4.7, 5.4 | 3, 3 | 2,100, 4,000 |
| 2 MB for a minute after a commit, not steered | 2.0 | 2 | 4,300 |
| **The steered room for a minute (kept)** | 0.34 | 0 | 5,300 |

At 20 ms an operation, before the fix, one run of three had 5.6 s and the others stayed under 1.2.
**Still open:** the first commit after a quiet minute can find the 8 MB. And a load's first minute after the last commit now has the smaller room, whose cost on a quick disk was not measured.

The test that replaced `TestLessIsOnItsWayToTheDiskAfterASlowSync` was looser. It did not say that one slow sync counts, or that the room comes back slowly. It now says both.
The rule itself is milder than it was: one slow sync leaves 1.3 MB and not 256 KB, and the room is back in 7 s and not 30.

## What held

| Part | Test | Result |
|---|---|---|
| Rows | An app with empty, binary, 4 KB and nearly equal keys, shared tails, values of up to 900 KB, expiring counters and deletions. Counters went to 2^52, and in two runs to the ends of 64 bits. Sums, rankings, scans, lookups and logs were compared with the hosts' records after each round. | No wrong answer. The model itself cannot judge a new version that doubles the largest counters. |
| | Three nodes of 886c3343: two canaries, back, all, the raise, a kill during a backup, a wiped node, a restore, with erasures | The same |
| | One node in one shard, with up to 85,000 records and a repo of 40,000 edits: kills, backups on a base, restores, a new version | The same |
| Tails | An erasure, and whole and incremental backups after a purge, each restored | No erased or purged tail was found in any of the node's files. |
| | A flipped bit in the tables of a lone node's stages | Scans fail with 503, and `DiskDamaged` is raised. |
| Decoders | 5.2 million pages with changed bytes, of all four kinds, and 31,000 from Go's fuzzer | No panic. Numbered blocks now have such a test too. |
| Identities | 3M on one node, and 1.2M on each of three: old, new, mixed, one killed as they became ready, and one restarted while another was down | Every answer was the directory's. The first came 1 to 4 s after the start. |
| A store of 886c3343 | A table that is lost or cut short | Refused, with no file of the store changed |
| | A blob file that is lost or cut short, and all of them lost | It starts and logs the damage, as 886c3343 does. With the files put back it serves again, in each case. |
| Slow disks | 3 MB/s and 10 ms, with 100 commits a second, on one node and on three | The loads ended, and no timed commit took over 0.52 s. |

Nodes that have all restarted wait for one that is down, as the manual says. So does any restarted node below version 7, as in 886c3343.

**Not tried:** a real slow device, indexes of over 1.5M records, the first read during a load that nobody reads, and a damaged stage in a cluster.
