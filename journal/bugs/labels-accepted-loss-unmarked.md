# Lost labels had no mark after `--accept-partial`

**Found by** an independent, model-run test of the fixes (mends-3).

**Cause.** Accepting the loss also ended the refill's wait for the labels, so the shard became whole at once. And reads of labels noted no gap.

**Fix.** The refill waits whether or not the loss is accepted. Reads of that shard's labels say `loss` meanwhile.

**Test.** The second seed of `virtual.TestARecoveredShardIsNotWholeWithoutItsLabels`.
