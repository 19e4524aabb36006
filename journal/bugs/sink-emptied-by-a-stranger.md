# A sink emptied its tables at an unrelated mirror

**Found by** the independent test of the fixes for consumers. The new recovery after a restore had caused it, and it was never released.

**Cause.** A mirror that had ever been restored answered any other cluster's cursor with `Restored`, at which the sink starts again. So one wrong `--node` was enough.

**Fix.** A shard's log keeps the earliest cluster that it comes from, and cursors carry that once. Only a cursor with the same, or one of the backup's own cluster, can recover. Any other is an `InvalidCursor`.

The same test found that a shard which accepted a recovery gave up the backup's ack even if another shard refused it, so that `consumers resume` failed. A consumer now counts as restored until it acks.

**Cost.** Five bytes in a cursor. A cursor of format 2 from another restore of the same backup is still refused.

**Tests.** `changelog.TestARestoredMirrorTakesNoStrangersCursorForItsOwn` and `TestARecoveryThatHasNotAckedLeavesTheAckOfTheBackup`.
