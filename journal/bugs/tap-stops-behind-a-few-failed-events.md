# Two dozen events without an ack stopped a shard of Tap's channel

**Found by** the independent test of the connectors. An app failed on one record in 500 of a large repo. After 24 of them the shard sent nothing else, for any repo.

**Cause.** Some 500 events of a backfill share one buffer, which counted against the shard's 4 MB until all were acked. And shedding spared the whole change of a late event.
So the shard also stopped if an app failed on every record of one large repo, or on a single one while the rest waited behind the event with the verified handle.

**Fix** (`internal/tap/shed.go`). An event that times out is copied out of its buffer. If the window is still full, the late repos' changes are shed too, from the end, until half of it is free.

**Cost.** A client that leaves over 4 MB of one shard without an ack past the timeout gets more repeats.

**Left.** One late event of each repo stays, so about 10,000 such repos fill a shard's window. Nothing else would remember that they wait. Nothing is lost: the shard goes on with the first acks.
Order by repo needs a note of each such repo, so any fix in bounded memory only moves the limit. These were weighed, and none was built:

| Way | Why not |
|---|---|
| Keep the note, and read the event again when it is due | The note is about as large as a usual event. |
| Shed the late events too | Only a new hub brings them back. It reads from the oldest, and waits out a timeout for each half window. An app whose database is down for an hour would fare worse than now. |
| Keep the notes and events on disk | That would end the limit. It is a second store of records, which erasures, full disks and a move of the hub would have to reach. |

**Test.** `TestFailedEventsOfABackfillLeaveRoomForTheOthers`.

`tap.TestManyReposWithoutAnAckLeaveRoomForTheOthers` shows what is left, and is expected to fail.
