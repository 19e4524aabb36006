# One damaged repo that could not be fetched stopped every backup

**Found by** the second independent test of the operator's tools.

**How it showed.** A byte flipped in a deactivated account's copy on a lone node. Every `backup` failed, `--salvage` too, until the account returned.

**Cause.** A backup copied the packs of every copy, and one block that could not be read ended it.

**Fix.** Of a copy that is marked as damaged, the packs that cannot be read are left out. Its state stays damaged, so the restored mirror refuses it to readers and repairs it from its host, as this one would.

**A wrong step.** The first fix left the whole copy out, and a backup of changes even deleted its base's sound one. The third test of the operator's tools showed that
the restored mirror then could not repair the repo once its owner had deleted any record, since a repair needs the old bytes. A backup of changes now keeps what its base has.

**Cost.** If the damage is in a table's keys and not in a value, the packs after it are left out too, so a repair after the restore may need a `resync`.

**Test.** `TestADamagedRepoThatCannotBeFetchedStopsNoBackup` and `TestABackupKeepsWhatCanBeReadOfADamagedRepo` in `internal/engine`.
