# A `from=now` consumer that was created during a failover lost changes

**Found by** the independent test of the core: about 860 of 2,480 commits.

**Cause.** Opening went on after 500 ms without the shards that had not answered. The next connection created the consumer there, from *its* now. And `from=ack` asked only one shard whether the consumer existed.

**Fix.** `feed/open.go` first asks all shards. A new `from=now` consumer gets no cursor until all have it. Where a shard has missed the creation, the consumer begins there as it did in the others, and as of the same time.
Only all shards together can say that it is gone.

**Cost.** One more round of calls for a new consumer. A new `from=now` one waits out a failover; an existing one does not.

**Tests.** `feed.TestANewConsumerBeginsNowInAllShardsBeforeItsFirstCursor` and `TestAShardThatMissedAConsumersCreationFollowsTheOthers`.
