# A restored mirror skipped its list of exclusions

**Found by** the independent test of backups.

**How it showed.** People were erased during a backup, and a node restarted with the new list. That backup, restored and started with the same list, served 5 to 7 of the 40 erased people.

**Cause.** The shards' headers hold the digest of the last list that all shards took, so that a restart does not take it again. A backup copies the shards at different moments,
so a late shard had the digest while an early one lacked the orders. The digest could also be older than an `unhide` in the backup.

**Fix.** In a cluster that has been restored, the digest includes the cluster's ID, which every restore changes. A node that waits for a restore decides only once that has ended.

Including the ID always would have made every mirror take its list again at the upgrade, and so bring back orders that had been lifted. Clearing the digest during the restore
would have left mirrors that were already restored as they were.

**The first fix caused a bug,** which the independent test of the operator's tools found. A mirror that an earlier release had restored took its list once more at the upgrade,
and so purged a repo that had been tracked again. Such a mirror cannot tell a lost order from a lifted one. It now compares the list with what is in force, and refuses to start if they differ.
A restore leaves a file in each node's directory, by which the first start knows that nothing can have been lifted yet.

**Cost.** That refusal, once, for a restored mirror whose list has a line that was lifted.

**Test.** `TestARestoredMirrorTakesTheListThatItsBackupSaysItHas` and `TestAListThatMayHaveBeenLiftedSinceARestoreIsNotTakenAgain` in `internal/engine`.
