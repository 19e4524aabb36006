# An old list erased, purged or hid accounts that had been let back in

**Found by** independent, model-run tests of backups, of known bugs and of the operator's tools (restore-5, 6, 11 and 22, listed-2, operator-1). A node's standing list, a restore's list or the bucket's was carried out again after `unerase`, `track` or `unhide`.

**Cause.** A lifting left no trace, so whichever list came last won. The only guard was the digest of the last list, in the first shard.

**Fix.** Liftings are rows with places, and a line without a place yields to them inside the repo's own step. The digests of all lists are kept in every shard. See [the design](../one-order-of-orders.md).

**Test.** `virtual.TestTheLatestOrderHolds`, `virtual.TestLatestOrderSeeds`, `engine.TestANodeWithAnotherListDoesNotMakeTheFirstNewAgain`, `engine.TestAnImportUndoesNoLiftingAndLiftsNothing`.
