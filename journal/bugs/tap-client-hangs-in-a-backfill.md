# Tap's own client hung in a plain backfill

**Found by** the independent test of the outlets, with `@atproto/tap` 0.3.12, `SimpleIndexer`, and a handler of 2 or 5 ms. Of 20,000 records it
got 1,500 to 8,300, and then nothing, with no error. Our own test's handler took no time and did not await its acks.

**Cause.** The node wrote whatever the socket took, which is megabytes. The client stops reading while it has 16 events in hand, pings every 10 s,
and ends the connection if it has read no pong by the next ping. The pong was behind all those events. It then awaits an ack on a dead connection, for ever.

**Fix** (`internal/tap/pacer.go`). Events go in rounds of what the client has acked in the last second, and four more. A numbered ping closes a round, and the next
waits for its pong. Each write of at most 32 KB also ends with an unasked pong.

| Option | Why it is not enough alone |
|---|---|
| Unasked pongs | The client parses 64 KB, about 200 events, at each read. So it still times out once a handler takes 50 ms. |
| A bound on events without an ack | A client that saves its acks up would wait for ever, and one repo's failing events could fill the bound. |
| Rounds | A client that slows down suddenly has a whole fast second's events before it. |

A ping is repeated each second, since Gorilla's client drops a pong that it cannot write in time. A client that answers none in the first second is not paced.

**Cost.** One round trip a second, and a slow start that doubles with each round trip. A client that acks nothing gets four events a round trip. There are two writes
for each 32 KB, where there was one for 128 KB. On three shared cores, a Go client took 2.1 million events at 166,000 to 191,000 a second, and at 172,000 to 177,000 before (three runs each). Slower handlers needed [more](tap-client-hangs-with-a-slow-handler.md).

**Tests.** `TestAClientReadsAPongWithinItsHeartbeatHoweverSlowItsHandler`, `TestPacingNeedsNeitherAcksNorPongs`, and with the real client `TestTapClientWithASlowHandlerKeepsItsConnection`.
