# A salvage lost repos that the backup beside it had (the rest of restore-13 and K107)

**Found by** an independent, model-run test of backups and restores.

**How it showed.** If any repo had changed since the backup, a damaged salvage replaced the whole shard. The repos in its holes were lost if their hosts were dead, and could go back behind the backup's revision.

**Cause.** Each shard came from one source.

**Fix.** `shardbackup.Fill` appends the backup's copies of those repos to the salvage, with the salvage's orders. See [the decision](../the-fullest-copy.md).

**Also.** The test showed that the backup could displace a salvage with a later `untrack`, which had not grown the change log. The choice now compares the orders themselves.

**Test.** `engine.TestABackupFillsTheHolesOfALaterSalvage`.
