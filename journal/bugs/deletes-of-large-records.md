# Small commits that deleted large records took gigabytes

**Found by** an independent, model-run test of reads. 30 accounts each deleted 200 records of 1 MB in one commit. The node passed 3 GiB, and again after each restart.

**Cause.** A commit read all the records that it replaces, and wrote them to the change log without waiting. Only its frame was charged to a budget.

**Fix.** Replaced records have a budget of 32 MiB a node, held until the entry is applied. Past 256 KiB they are read one at a time, and a change waits for the log after each 4 MiB. A fold, which kept the values of up to 4,096 rows, now keeps their keys.

**Not chosen.** Making these commits bulk changes would freeze the repo, and do nothing for thousands of commits that delete one large record each.

**Cost.** A large commit reads its old records once for the log and once for each app. Every update or delete takes a semaphore and copies its ops. That was not timed.

**Test.** `TestDeletesOfLargeRecordsWaitForMemory` in `shard`. The change to folds has none of its own.
