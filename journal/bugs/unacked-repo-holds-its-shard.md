# A repo whose event is never acked can hold its shard on Tap's channel (open)

**Found by** reading, in the search for ways in which one repo can stop a consumer. `docs/tap.md` states it.

**Cause.** A repo's later events wait in memory behind one without an ack. Once they fill the shard's window of 4 MB, the shard is read no further. The same happens for as long as a repo writes faster than one event for each of the client's round trips.
It takes an app that fails on a record without acking it, or a distant client.

**Why it is open.** The waiting events would have to be dropped, and read again later. Restarting the hub for that repeats everything since, for all repos, each time that the window drains. A second reader for one repo would give other ids, since an id counts all that the consumer is sent.
The saved position would stand still either way, so the consumer would still lapse.

**What was fixed.** While such an event waited, the shard's list of positions grew with every page. It is now thinned at 4,096.

**Tests.** `TestARepoThatIsNeverAckedLeavesRoomForTheOthers` is expected to fail. `TestAnEventWithoutAnAckCostsNoMoreMemoryAsItsShardGoesOn` passes.
