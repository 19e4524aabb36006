# Version 8: gating work that was written for an unreleased 7

**Problem.** The sixth release (d3119853) went out with cluster version 7. The next commit had been written while 7 was unreleased, and had changed it freely.
A rolling upgrade would have handed its entries to nodes that claim to read 7. The pins showed the new calls and fields. Reading the whole change showed the rest.

| Change | Outcome |
|---|---|
| Bulk files, side-loaded entries, packed stages, first-seen times, apps' collections, eight calls, Larkfeed's version 5 | Each had a gate at 7, which moved to 8. |
| Packed blocks in merged layers | They shared their gate with the node's index, which must go on at 7. Snapshots and backups carry merged layers, so they got a gate of their own. No seed could have noticed: merges go through no log. |
| The scrub's digests leave out the open layer | It had no gate. Between two releases every run with a fresh row would have differed, and been read again row by row. Below 8 they are of all layers. |
| The index's files, from format 1 to 3 | No gate. Each program drops an index of another format and makes its own. |
| The mark in `Skipped` for a repair | No gate. The last release reads it and drops it at its next replay, which is that release's own behaviour. A gate would keep the bug until the raise. |
| A follower does not answer a notice of a commit | No gate. Only the follower changed, and a heartbeat makes up for it. |
| A new column in the lake's files | It broke folders of the last release: [the bug](bugs/a-new-column-broke-released-lakes.md). |

**The index.** Going on with format 1 until the raise would spare each node a rebuild at its restart, and at a rollback. But format 3 has other keys and other blocks, so that means two readers and two writers of runs, and the rebuild would still come at the raise, on all nodes at once.
As it is, one node at a time reads slowly, as all did at version 6. That time was not measured at full size.

**`Oldest` stays 6.** The rules allow 7. But the fifth release's clusters, and the sixth's that were never raised, would then have to stop, and the docs of both promise them an upgrade with no stop. The upgrade seeds now start from 7 and from 6 in turn.

**The public API.** The sixth release's examples, Larkfeed and backlinks compile unchanged in a module of their own. `apidiff` finds one break: `AppConfig` has a slice now, so `==` on it no longer compiles.

## Real programs

Three nodes from the sixth release at version 7, and the simulator, all on three cores of a busy machine. Every run kept every promise, and refused no read.

| Run | Commits/s | Worst lag |
|---|---|---|
| `upgrade/small.toml`: a canary, a rollback, a kill among mixed programs and the raise, beside a load | 300 | 0.19 s |
| `upgrade/reads.toml`, seed 1: also a snapshot to an old node, and judged counts, likers and searches at each stage. Seed 2 passed too. | 300 | 0.43 s |
| All nodes new at version 7 for 50 s of a load of 628,000 records, and then all taken back, with a kill and a wipe | 1,000 | 0.45 s |

`upgrade.toml` itself, at 15,000 commits/s, was not run.
