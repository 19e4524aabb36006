# A recovery took a damaged salvage for the backup (rescue-9)

**Found by** an independent, model-run test of the operator's tools: 0 likes of 900, with no mark.

**Cause.** It opened the newest manifest, and did not look at what that lacked.

**Fix.** Such a salvage no longer displaces the backup. If a shard's newest part is still from a salvage with holes, the command refuses until the operator names a backup.

**Left.** A chosen mirror that is recovered from a named salvage has no mark for the tracks that it lacks.

**Test.** `engine.TestASalvageThatCannotNameItsReposDisplacesNoBackup`.
