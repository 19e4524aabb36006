# A backup stood still in one shard after another

**Found by** the audit's run 29, where a backup of changes had not ended after 146 s (K18). Nobody took a dump then, so that this was its cause is an inference.

**How it showed.** One node, 600 repos, three deletions a second, and a consumer that acks 90 s late: a backup of 2.4 MB took 69 s. With a prompt consumer it took 2.6 s.

**Cause.** Before it copies a shard, a backup waits until the purges that all consumers have acked are erased from the log, which happens 30 s after the ack.
It left out the purges since its own start, but read the acks when each shard's turn came. A consumer that is behind has always just acked an old purge, so the wait began anew in each shard.

**Fix.** The backup asks all shards at its start where their acks stand, and waits for nothing later. Those graces run side by side. No clock is read any more.
The wait also ends if the acks go back meanwhile. The same backup now takes 33 s, which is one grace.

**Cost.** A purge that is acked only while the backup runs stays in its change log; before, that depended on the shard's turn. A shard with no leader delays the start by 5 s.

**Test.** `engine.TestABackupWaitsOnlyForThePurgesThatWereAckedBeforeIt`. It replaces `shard.TestABackupWaitsOnlyForThePurgesFromBeforeIt`, which tested the clock's arithmetic alone.
