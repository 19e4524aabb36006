# A lapsed webhook still posted old events

**Found by** an independent, model-run test of clients and connectors (conn-9).

**How it showed.** An operator saw `lapsed` and emptied the app. Before the drop, an old create arrived whose delete had been shed.

**Cause.** The hub's reader was at the head of the log, and nothing looked at the saved ack.

**Fix.** The hub's audit stops it within a second of the lapse, for `/channel` too.

**Test.** `TestAHubStopsOnceItsSavedAckHasLapsed`.
