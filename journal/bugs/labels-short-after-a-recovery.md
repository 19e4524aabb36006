# Labels were short after a recovery, with status 200

**Found by** an independent, model-run test of the operator's tools (admin-2).

**How it showed.** A shard was recovered from a backup while the labeler was down. `queryLabels` gave 28 to 32 of 40 labels, and Larkfeed showed labelled posts.

**Cause.** The backup's place said that the labeler's history had been read, and the refill waited only for repos.

**Fix.** While a shard is not whole, its labels are served only if it has caught up with the labeler since the recovery. The refill waits for the same, and `--accept-partial` ends both waits. Failing labels for the whole refill would have been simpler, but that can take days, and labels are back in seconds.

**Left.** A restore of the whole mirror serves the backup's labels under `LabelsBehind`, as it serves the backup's records.

**Test.** `virtual.TestARecoveredShardIsNotWholeWithoutItsLabels`.
