# A slow client or request applied a create after its delete

**Found by** an independent, model-run test of the listed bugs (K115).

**How it showed.** A webhook that took 50 s, or one of three clients that took 85 s, applied create, delete, create.

**Cause.** A late event is sent again, and its second copy's ack releases the repo's next events while the first copy is still being handled.

**Fix.** For ten minutes the queue keeps what it sends of such a repo, and repeats it after a second answer to the event. A request that has timed out stays open, so that its answer is heard.

**Test.** `TestEventsThatOvertookASlowClientComeAgainAfterItsAck`, `TestEventsThatOvertookASlowRequestComeAgainAfterItsAnswer`.

**Not chosen.** Holding the repo until both copies are acked would stall it whenever a client has merely failed on the event.

**Left.** This is in memory and bounded. It does not outlast the hub or an erasure in the shard, and an app that never answers gives no sign.
