# Crashes and replication with bodies in flight

A model-run test of [side-loaded entries](../side-loaded-entries.md) and [their files](../written-once.md), on real processes: three to six nodes, four shards, loads of 1 to 2M records, and a resync or a deletion every second or two.
Each node had a loop file system, which a power cut shut down with no flush. `atsim run --attach` judged the feed, reads, exports and counts. An independent recorder judged three more runs.
Most runs used a build with files of 128 to 512 KB, a sweep each second and side-loading from 2 KB, and a log of 8 MiB. So files were collected and snapshots needed throughout.

## The bug

**Promise.** No live entry waits behind a body.

**Trigger.** A load whose bodies take over a second to reach a majority. Here `tc` held each node's traffic to its peers to 16 Mbit/s, under 40 commits a second.

**Cause.** The leader gave up waiting after a second, in case a message had been lost. That also returned the load's room in the log, so the load ran ahead of the link, and its entries waited for their bodies in front of live ones.

**Fixed.** The leader announces the bodies again each second, to the followers that are still caught up. One that is pulling them already lets its first answer stand.

| Greatest lag, and records loaded a second | Seed 5 | Seed 6 |
|---|---|---|
| d3119853 | 21.4 s, 13,700 | |
| Giving up after a second | 10.6 s, 12,800 | 6.7 s, 14,800 |
| Announcing again | 1.7 s, 15,700 | 0.7 s, 14,600 |

Each is one run, side by side with the others of its seed.

**Wrong guess:** that it was a regression. d3119853 is worse on such a link. In the first trials, a consumer's records and the active repos' own loads shared the link, and hid the difference.

## What held

| Area | Tried |
|---|---|
| Power cuts | Of one node, two and all; during rebuilds; and just after the crash points `bodies-before-entry`, `bulk-after-sync`, `change-before-publish` and `log-before-delete`. No start found its log damaged. Only wiped and old disks were said to have lost entries. |
| Links | Pauses, cuts, one-way links, and a pair that must go through a third node. A deaf node failed `/readyz` within 3 s. |
| Disks | One frozen for seconds, or filled to its last byte; wipes and old copies; rebuilds at 5 MB/s |
| Members | Five copies on six nodes, drains and removals |
| The upgrade | From 886c3343 in mid-load, with a rollback and a power cut beside the raise. No bulk file appeared before the raise. After it the old program refused to start, and the new one went on. |
| Leaks | At rest after faults, a restart freed no further file. No deleted file stayed open. |
| Seeds | 180 new ones of `TestSeeds`, and 40 of `TestFaultsWithBodies` |

In the recorder's first two runs, new accounts began with up to 2,500 records. Its checker assumes that they load at once, and complained of some. Those that were traced had not been loaded yet. With its usual accounts it found nothing.

## Seen by reading only

If a leader sends entries again while the first copies wait for their bodies, the follower pulls those bodies twice, one entry at a time. That costs time and garbage.

## Not tried

- Full size, 64 shards under a load, a disk that is slow for long, and a fault of the bodies' connection alone.
- Folds were not counted, so it is not known how many met a fault.
- The cache of private keys and the unanswered notices of commits were read, and ran in every trial, but had no test of their own. The scrub was not tested.
