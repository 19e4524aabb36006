# A shard that stopped in a large change held up all others

**Found by** the independent test of the feed, by reading.

**Cause.** Nothing comes between the parts of a change. Its last page can need a mark stored, which needs a leader, and any page needs a replica. Both were waited for without end, while heartbeats went on.

**Fix.** After 15 s the connection ends with `Unavailable`, and the next one gets the other shards. An export, which needs every shard anyway, still waits.

**Test.** `feed.TestAShardThatStopsInALargeChangeDoesNotHoldTheOthersUpForEver`.
