# An erased account stayed in the consumers' backlogs of format 1

**Found by** undoing the fix of t-clients-1, to see its test fail. The test still passed. The bug was never released.

**How it showed.** On a mirror of the first release, an erasure was reported as done. A consumer that was behind was then still sent that account's commits, with their records.

**Cause.** That fix let an erasure concern the old logs only if the repo's ID was one of format 1. But a purge gives a repo a new ID, and comes first. So no erasure concerned them.
The test saw the erasure wait, but that wait was for the consumer to read the purge.

**Fix.** The erasure of any account that was ever loaded concerns those logs, while one is left. The load's number survives a purge, but not a return, so it would not do either.

**Cost.** The erasure of an account that is newer than the upgrade also waits for those backlogs, and `--hurry` deletes them.

**Test.** `TestAnErasureWaitsForTheBacklogsOfFormat1` now reads the backlog during the wait, and must be refused it afterwards. The second check failed before the fix.

**Wrong guess.** That the test only lacked the first reading. With it, it passed with the wait taken out, which is what showed that the code never ran.
