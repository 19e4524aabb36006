# A slow Tap client was sent events many times, although it acked each at once

**Found by** the independent test of the clients: 39,730 events for 20,101, on a node other than the hub's.

**Cause.** An event's time for its ack began when it entered the stream between the nodes. That holds 4 MB, which is minutes of a slow client's work.

**Fix** (`internal/tap/queue.go`). The client's node reports with its acks how many bytes it has written, and the time begins once those cover the event's run.

**Cost.** Events that wait for a slow client no longer pass to a faster one by timing out. A client that reads nothing is still closed after a minute.

**Test.** `TestAnEventIsNotLateBeforeItHasBeenWrittenToItsClient`.
