# A recovery skipped the accounts that format 1 had purged

**Found by** the independent test of backups and upgrades: a consumer that lapsed after the upgrade kept 8 of 8 deleted accounts.

**Cause.** A repo of format 1 is found by its ID until a logged purge writes its load row. Completing format 1's own purges took the ID away and logged nothing.

**Fix.** One pass over the states writes the rows, before any consumer is served. It has its own flag, so it also mends mirrors that were upgraded already.
A consumer that has finished such a recovery leaves no trace of it, and must start again.

**Cost.** One scan of each shard's states at the first start.

**Test.** `TestARecoveryVisitsTheAccountsThatFormat1Purged`.
