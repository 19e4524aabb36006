# A restored mirror skipped its list of exclusions

**Found by** the independent test of backups.

**How it showed.** People were erased during a backup, and a node restarted with the new list. That backup, restored and started with the same list, served 5 to 7 of the 40 erased people.

**Cause.** The shards' headers hold the digest of the last list that all shards took, so that a restart does not take it again. A backup copies the shards at different moments,
so a late shard had the digest while an early one lacked the orders. The digest could also be older than an `unhide` in the backup.

**Fix.** In a cluster that has been restored, the digest includes the cluster's ID, which every restore changes. A node that waits for a restore decides only once that has ended.

Including the ID always would have made every mirror take its list again at the upgrade, and so bring back orders that had been lifted. Clearing the digest during the restore
would have left mirrors that were already restored as they were.

**Cost.** A mirror that an earlier release restored takes its list once more at the upgrade.

**Test.** `TestARestoredMirrorTakesTheListThatItsBackupSaysItHas` in `internal/engine`.
