# A filled salvage believed retired keys (rescue-10)

**Found by** an independent, model-run test of the operator's tools. All 63 filled repos applied a commit under a key that had been retired after the backup.

**Cause.** They kept the backup's identity, under a header whose place in the directory's export was past the change.

**Fix.** A filled repo's key is not used until its DID has been looked up.

**Test.** `engine.TestABackupFillsOnlyTheReposThatHaveNotChangedSince`.
