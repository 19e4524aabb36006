# The pacing of Tap's channel starved one app, and hung two others

**Found by** the independent test of this round's fixes, with the npm client. The [two](tap-client-hangs-in-a-backfill.md) [fixes](tap-client-hangs-with-a-slow-handler.md) for its hangs caused all three.

| App | Cause |
|---|---|
| It acks in batches, on a distant link, and got 39 events a second. | A full hand allowed one event a round, and every event on its way counted as in the hand. The way out, 32 rounds without an ack, began anew at each batch. |
| Its handler threw on about 50 events, and it hung later. | It took that way out, and was then sent more than it reads at once. |
| One event took over a minute, with a raised heartbeat, and it hung. | The ping was repeated each second. `ws` ends a connection on which too many answers are pending. |

**Fix** (`internal/tap/hand.go`, `pacer.go`). The way out is gone, and one rule is left: a round fills the hand, or is one event, and to that come four round trips' worth at the rate of the acks. The wait before a ping is repeated doubles.

**Cost.** An npm client that saves its acks up gets one event a round trip until its first ack, and always if it is less than a millisecond away.

**Tests.** `TestAClientThatSavesItsAcksUpIsNotHeldToOneEventARound`, `TestAHandlerThatHasFailedOnManyEventsMayStillSlowDown`, `TestFewPingsPileUpBehindALongHandler`, and with the real client `TestTapClientWithASlowHandlerKeepsItsConnection`.
