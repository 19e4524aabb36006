# A node that waited to take its list refused the command that it waited for

**Found by** the independent test of the operator's tools.

**How it showed.** A Larkfeed backup was restored and run by plain `atmirror` with `--exclusions`. The log said to drop the app, and `apps drop` got 503.

**Cause.** The shards stood still for the missing app, the start waited for the shards, and no route was served before the start had ended.

**Fix.** During that wait the node serves the routes that get shards going again: the apps, the cluster's commands, and backups for a salvage. None of them gives a client a record.

**Test.** `TestANodeThatWaitsToTakeItsListLetsAMissingAppBeDropped` in the root package.
