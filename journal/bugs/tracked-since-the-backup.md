# A recovery dropped the accounts that were tracked since the backup

**Found by** independent, model-run tests of backups and of replication (restore-3, quorum-3).

**Cause.** The bucket and the exported list said only who was out.

**Fix.** `track` is an order like the others. Both now have it, and a restore or a recovery repeats it.

**Test.** The even seeds of `virtual.TestLatestOrderSeeds`, and `virtual.TestARestoreKeepsALiftingThatCameAfterTheBackup`.
