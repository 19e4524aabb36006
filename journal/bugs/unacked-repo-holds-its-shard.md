# A repo whose event was never acked held its shard on Tap's channel

**Found by** reading, in the search for ways in which one repo can stop a consumer.

**Cause.** A repo's later events wait in memory behind one without an ack. Once they filled the shard's window of 4 MB, the shard was read no further. The shard's list of positions also grew with every page.

**Fix** (`internal/tap/shed.go`). When the window is full and that event has timed out, the repo's later changes are dropped from memory, and the saved position stays before them. If the event is ever acked, the hub starts again and reads them.
A second reader for one repo would give other ids. The list of positions is thinned at 4,096.

**Wrong guess.** The first attempt was given up because such a restart repeats every repo's events each time the window drains. Dropping only behind an event that has timed out makes that rare, and an event that is never acked causes none.

**Cost.** The other repos wait for up to one ack timeout.

**Left.** The saved position still stands, so the consumer lapses once the log has moved on, and is told. A repo that writes faster than one event for each of the client's round trips still slows its shard.

**Tests.** `TestARepoThatIsNeverAckedLeavesRoomForTheOthers`, `TestEventsThatWereShedComeOnceTheLateOneIsAcked`, `TestAnEventWithoutAnAckCostsNoMoreMemoryAsItsShardGoesOn`. `TestOrderAndIDsSurviveAnyFailure` sheds in half of its seeds.
