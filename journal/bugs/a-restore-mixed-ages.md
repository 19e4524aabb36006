# A restore mixed shards of different ages (fixes-3, ops-4)

**Found by** independent, model-run tests of the fixes to recovery, and of the operator's tools.

**How it showed.** A salvage was filled from an older backup. The restored mirror exited over its scope, stood still for a dropped app, or gave a consumer `ConsumerDiffers`.
A backup that overlapped an export brought back the export's consumer, with a critical alert.

**Cause.** Only a recovery brought a shard up to date. Nothing marked an export's consumer as temporary.

**Fix.** The restore works out the mirror's last state, and each first leader takes it: see [the decision](../what-goes-back-with-a-shard.md#in-a-restore). A temporary consumer is known by its name, and is no part of that state.

**Test.** `virtual.TestARestoreKeepsWhatTheMirrorLastKnew`.
