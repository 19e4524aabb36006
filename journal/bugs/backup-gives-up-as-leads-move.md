# A backup gave up after five changes of lead

**Found by** a reading of the backup's retries.

**Cause.** A shard's copy outlasts a change of lead, but the wait for an erasure before it does not. Each such change counted as one of the shard's five tries.

**Fix.** A lead that moves before the first byte is not counted. Broken copies still are.

**Cost.** The backup waited for as long as leads moved faster than the erasure ended, [until that was fixed too](backup-starves-while-a-node-restarts.md).

**Its test found** that a leader which was killed still used up a try, since it sends no verdict. A broken connection before the first byte now counts as a change of lead (`TestABackupOutlastsAnyNumberOfKilledLeaders`).

**Test.** `cluster.TestABackupOutlastsAnyNumberOfLeads`.
