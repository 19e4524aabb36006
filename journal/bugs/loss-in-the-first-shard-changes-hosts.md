# A loss in the first shard hid or showed a host in every shard

**Found by** independent, model-run tests of backups, of replication and of known bugs (restore-12, quorum-6, listed-1).

**Cause.** Every shard copied the first one's set of hidden hosts, however old that was.

**Fix.** Each shard keeps the orders about hosts with their places, and merges them. A new leader of the first shard hears all the others, and so does a recovery before it opens that shard.

**Test.** `firstShardGoesBack` in `virtual.TestTheLatestOrderHolds`, and `virtual.TestLatestOrderSeeds`.
