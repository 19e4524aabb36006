# A slow Tap client's live events waited a minute during a backfill

**Found** in this round's tests, and listed as a known issue. It took a node other than the hub's, like [the timeouts](tap-events-time-out-on-their-way.md) with the same cause.

**Cause.** Live events go first in the queue, but the hub filled the stream between the nodes, which holds 4 MB. Nothing overtakes there.

**Fix** (`internal/tap/flow.go`). The hub sends only 256 KB more than the client's node has reported written, and as much again as it wrote in the last second or two.

**Cost.** A new connection takes some round trips to reach its full speed. One client's backfill of 200,000 records, on the hub's own node and three cores, took 3.5 to 3.8 s, against 3.0 to 3.4 s (four runs each). The comparison with Tap was not run again.

**Test.** `TestAHubSendsLittleMoreThanHasBeenWrittenToTheClient`.
