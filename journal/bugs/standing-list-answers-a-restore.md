# A node's standing list passed for the latest one in a restore

**Found by** an independent, model-run test of backups (restore-5). Somebody who was erased after the backup was served.

**Cause.** `restore` shares the settings of `run`.

**Fix.** Only a list on the command line counts. A list without places that the backup shows the nodes to have been started with is refused there too, and in Go. An exported one is not, because operators keep theirs current in the same file. At every version, a restored mirror does not take a standing list again that each shard had taken before its backup.

**Test.** `cli.TestAStandingListIsNoAnswerToARestore`, `engine.TestARestoreJudgesItsListByTheBackup`, `engine.TestAStandingListUndoesNoLiftingInAnOlderBackup`.
