# Old lines of lists were taken for new ones

**Found by** reading, when orders got their places. Both had tests that were expected to fail.

**How it showed.** A line added to a node's `--exclusions` carried out all the old lines again, and so undid liftings from before version 6. And `restore` took an export from before its backup for the latest list.

**Cause.** The shards keep only a digest of a list. The restore judged only lines without a place.

**Fix.** Each node keeps its last list in its directory, and carries out only the new lines. That needs no new version. The restore compares the list's last place with the backup's.

**Rejected.** To search the new list for a part with the old digest works only if lines were appended. To record the missing lines as liftings at the raise would let a lost order pass for a lifted one.

**Tests.** `engine.TestAChangedListUndoesNoLiftingFromBeforeOrdersHadPlaces` and `TestARestoreRefusesAnExportThatIsOlderThanItsBackup`.
