# Tap's own client still hung with a slow handler

**Found by** the independent test of the clients, after [the first fix](tap-client-hangs-in-a-backfill.md).

**Cause.** The client stops reading while it has 16 events in hand, and ends its connection if that lasts a heartbeat. A round had at least four events, so the stop lasted four runs of the handler, and 2.5 s each was enough.
After a fast spell a round had a second's worth.

**Fix** (`internal/tap/hand.go`). For a client that pings before its first pong, as this one does, the node counts the events after the last one acked. A round fills the hand to 15, plus four round trips' worth at the present rate.
On a full hand a round is one event, so that a run of failed events cannot stop the channel. A rule for clients that save their acks up [caused more bugs](tap-pacing-guesses-wrong.md).

**Left.** One event that takes a whole heartbeat. On a distant link, the events that are on their way when a fast handler slows down. Without them a client 50 ms away would get 300 events a second.

**Cost.** With an empty handler on loopback, the real client took 1.6 s for 14,195 records and 1.2 s before, start included (one run each, shared cores).

**Tests.** `TestTheNPMClientNeverStopsReadingForAWholeHeartbeat`, `TestAClientThatSavesItsAcksUpIsNotHeldToOneEventARound`. With a handler of 400 ms and a heartbeat of 1 s, the real client failed within 3 s before, and now takes all its events.
