# An import undid a lifting in a mirror that the fifth release had raised (lists-1)

**Found by** an independent, model-run test (`../finds/growth-orders.md`). An undated line hid or purged an account that had been let back in before version 6.

**Cause.** Such a lifting left no row, so an import asks about undated lines in any mirror of that age. But the fifth release's raise left no mark of the age. And while a node of that release ran, nobody was asked.

| Option | |
|---|---|
| Ask before any undated line purges a served account | It refuses the manual's own hand-written list, in every mirror. |
| **Tell the age by the packs** (kept) | Version 6 also brought their checksums, and a pack gets one only when it is written anew. So a pack without one proves the age, and no younger mirror is asked. |

An import looks at a shard's first 64 packs, which are of its oldest copies. We had concluded that the raise left no trace, having looked only at the header and the layout.
While an older node runs the replicas are asked all the same, and if one cannot answer in three seconds, every undated line is asked about.

**What is left.** A shard whose 64 oldest packs have all been rewritten passes for a young one. That takes a change of collections, a recovery from the hosts, or a few chosen accounts that are all busy. `engine.TestAnImportUndoesNoEarlyUnhideOnceAllPacksAreRewritten` is expected to fail.

**Cost.** Up to 2 MB of reading for each shard and request.

**Test.** `upgrades.TestAnImportUndoesNoLiftingInAMirrorThatTheFifthReleaseRaised`, on a directory that the two releases wrote, and `engine.TestAnImportUndoesNoLiftingWhileAnOlderNodeRuns`.
