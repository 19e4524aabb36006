# Repos that loaded during a grant

**Found by** an independent, model-run test of 8ea03c60, before any release had it.

**How it showed.** A consumer's node lost its packets for half a second, and was paused. The consumer stayed connected, and lacked four of seven repos until the shard's next entry: 8 of 11 runs, and none of 12 before that commit.

**Cause.** That commit went back to the tail after a grant's last page, in place of reading one more. Only a page at the log's end tells how many repos are loaded, so the reader kept a count from before the grant, and took itself to be granted ahead.

**Fix.** A reader at the end of the tail takes the count from there.

**Test.** `TestReposThatLoadWhileAGrantIsOnItsWayAllCome`. Its first form passed without the fix: a consumer's grants soon grow too large, so each trial needs a new one.
