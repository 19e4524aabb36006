# Tap's first events were not counted among those that the npm client holds

**Found by** `TestTheNPMClientNeverStopsReadingForAWholeHeartbeat`, which failed once under load. [The fix for slow handlers](tap-client-hangs-with-a-slow-handler.md) had this gap.

**Cause.** The client is known by its first ping, and the first round is usually written before that arrives. Those events were not counted, so a client that was slow from the start got more than it reads at once.

**Fix** (`internal/tap/hand.go`). The first round is counted for every client.

**Cost.** None.

**Test.** The same, whose client now always pings after the first round has been written.
