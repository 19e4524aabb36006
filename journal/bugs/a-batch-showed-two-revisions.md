# One batch showed a repo at two revisions, and refused items that fitted (ranges-1 and 3)

**Found by** an independent, model-run test of the batched reads.

**How it showed.** 118 of 665 calls of `GetRecords` had two records of one commit at different revisions. A batch of 20 MB got `ErrTooLarge` for 5,100 items.

**Cause.** An item over its share of the bytes was read again alone, and only if its share would double.

**Fix.** Its repo's other items are read again with it, each with a share of its own. Any larger share is worth a round, up to six. Before version 8 a batch is still read item by item.

**Test.** `TestABatchShowsEachRepoAtOneRevision` and `TestABatchThatFitsHasNoItemTooLarge`.
