# A consumer after a restore: exact or refused

This replaces the recovery in [after-a-restore.md](after-a-restore.md). A restored mirror knows nothing of what a consumer was sent in the lost time.

| Option | Verdict |
|---|---|
| Replace the repos that the cursor hints at | It was wrong in five ways, and on the whole network its 32 groups would all be set anyway. |
| Replace every repo that the mirror knows | Exact only for DIDs that it can name. A lost `track`, or an account that came and went, stays with the consumer. |
| Always refuse | Exact, but it stops a consumer of a quiet or chosen mirror for nothing. |
| A new kind of change, "forget everything" | Programs that follow the released docs would ignore it. |
| **Replace every repo, and refuse a cursor that may hold an unnamed DID** | Chosen. |

A shard names a DID when it first loads it or sees it inactive. The log's header has the position of the last such event, and every page copies it into the cursor, in place of three older fields.
A cursor of the backup's own cluster passes if that position is in the backup. Times of other clusters say nothing of what this one has, so their cursors pass only if the position equals the backup's.
An upgraded shard begins with a count of its loads in place of a position, so that the backup from before the upgrade can pass too. The independent test of the operator's tools had found that refused.
A cursor of format 2 passes only if it is itself no later than the backup. A consumer without a cursor never does.

The test is by shard and ignores filters, so it also refuses some consumers that could have gone on.

The sink empties its tables in one transaction with its cursors. Marking old rows and sweeping them at the end would keep more of them readable,
but the feed has no word for the end of a recovery, and the marked rows would be those that it cannot vouch for.
