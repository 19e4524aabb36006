# One damaged repo that could not be fetched stopped every backup

**Found by** the second independent test of the operator's tools.

**How it showed.** A byte flipped in a deactivated account's copy on a lone node. Every `backup` failed, `--salvage` too, until the account returned.

**Cause.** A backup copied the packs of every copy, and one block that could not be read ended it.

**Fix.** A copy that is marked as damaged and has a block that cannot be read is left out. Its state stays damaged, so the restored mirror refuses it to readers and repairs it from its host, as this one would.

**Cost.** The readable rest of that copy is not in the backup, so a repair after the restore may need a `resync`.

**Test.** `TestADamagedRepoThatCannotBeFetchedStopsNoBackup` in `internal/engine`.
