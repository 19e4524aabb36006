# The node's index, and sums in batches, tested by another

The design is in [node-index.md](../node-index.md). The promises are `Reader`'s: a read shows each write saved before it and no half of a change, and an erased account leaves the disk.

## Bugs

| Bug | Cause | State |
|---|---|---|
| The index could fill the disk. All nodes build it at once after the raise, which is final, and a node stops its writes at a quarter of the reserve. | A taking was given half of the free space, as a merge is. But a merge gives that back, and the next taking took half of the rest. | Fixed: nothing is taken unless all that the index lacks fits above the reserve. `TestTheIndexLeavesTheDisksReserveAlone` |
| While no taking could run, erasures and the 30 days stood still. | A shard's rewrite waited for the index to take the layers first, and a failed taking counted as a failed merge. | Fixed: the rewrite then crosses the cover, and the shard is taken anew later. `TestDeletedRowsLeaveWhileTheIndexCannotGrow` |
| A batch of sums kept its callers' keys after they had given up, and had no bound in bytes. | It held their slices, and counted only keys. | Found by reading, and no wrong answer was seen. It now copies them, up to 1 MiB. `TestABatchOfSumsKeepsItsOwnKeys`, `TestABatchOfSumsIsBoundedInBytes` |

The first two were shown on the merger with a disk in memory, and not on a real one that is full.

We thought of dropping the index when the disk runs low. That trades a stop of writes for reads at fifty times the cost, and a load would then fill the room that it had left.
So an index that exists stays. An operator who needs its room can stop the node and delete `index/`: it is not made again until it fits.

## What held

On the real programs, with four nodes, six shards and 20,000 to 32,000 records, the `model` case of the finds on reads gave no wrong answer:

- **18 rounds, 2,573 comparisons and 26,000 reads during faults.** Kills of one node and of all, a pause, a wipe, a drain, an old disk, a backup and its restore, a hidden host,
  changed collections, and an app's version raised, half raised and rolled back. The index's files were overwritten at random places or deleted under running nodes, and cut short or replaced by older ones under stopped ones.
- **11 rounds, 1,589 comparisons and 15,000 such reads from 886c3343.** Half of the nodes upgraded, then all, back with writes and a wipe, up again, the raise with a kill, an old disk, and `cluster recover`.
- **6 rounds and 889 comparisons on five nodes with 32 shards,** after the first two fixes.

An erased account's counters, expiring counters and entries were found in `index/` on three nodes before `erase`, and in no file after it. That held after hiding and unhiding with a kill during
the erasure, on a drained node, and during a change of the app's version.

The group `answers` passes, 29 of 29. No test was eased: `TestPowerLossAtEachSyncOfAMerge` now cuts the power in both kinds of merge.

## Not tried

- Runs of several files on the real programs, which takes 256 MB. Only `TestTheIndexAgreesWithTheLayersThroughEverything` has those, and power cuts.
- An erasure still waits, and says so, if the index's runs must be merged and no file can be written.
- The controller's estimate of a shard's size leaves the index out. So a node can be given shards for whose index it has no room, and then reads their layers.
