# Two dozen events without an ack stopped a shard of Tap's channel

**Found by** the independent test of the connectors. An app failed on one record in 500 of a large repo. After 24 of them the shard sent nothing else, for any repo.

**Cause.** Some 500 events of a backfill share one buffer, which counted against the shard's 4 MB until all were acked. And shedding spared the whole change of a late event.
So the shard also stopped if an app failed on every record of one large repo, or on a single one while the rest waited behind the event with the verified handle.

**Fix** (`internal/tap/shed.go`). An event that times out is copied out of its buffer. If the window is still full, the late repos' changes are shed too, from the end, until half of it is free.

**Cost.** A client that leaves over 4 MB of one shard without an ack past the timeout gets more repeats.

**Left.** One late event of each repo stays, so about 10,000 such repos fill a shard's window. Nothing else would remember that they wait.

**Test.** `TestFailedEventsOfABackfillLeaveRoomForTheOthers`.

`tap.TestManyReposWithoutAnAckLeaveRoomForTheOthers` shows what is left, and is expected to fail.
