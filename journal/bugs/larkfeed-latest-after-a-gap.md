# Posts that a repair brought were never among the latest (reads-14)

**Found by** an independent, model-run test of reads. After one lost commit, two new posts were missing from the front page.

**Cause.** Only a `Commit` was logged.

**Fix.** Any change logs a post whose key is within an hour of the date. No row changes its meaning, so the version stays.

**Tests.** `TestNewPostsThatARepairBringsAreAmongTheLatest`.
