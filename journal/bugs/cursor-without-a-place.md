# A dropped consumer's cursor was accepted

**Found by** the independent test of the feed, a few times, and only while nodes were failing.

**Cause.** A connection waits half a second for its shards and then goes on with those that have answered, even if that is none. Its cursor then said "the last ack" for every shard, which is also what no cursor says. So it created the consumer anew, and a program that held data got snapshots on top of it.

**Fix.** A connection gets heartbeats, and no cursor, until some shard has the consumer. A cursor without a place, which earlier releases gave out, never creates one.

**Tests.** `feed.TestTheFirstCursorOfADroppedConsumerIsRefused` and `TestACursorThatNamesNoShardCreatesNoConsumer`.
