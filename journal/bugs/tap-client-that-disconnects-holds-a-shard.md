# A Tap client that disconnected on one event kept its shard blocked

**Found by** reading [the fix for events that are never acked](unacked-repo-holds-its-shard.md), and confirmed by a package test.

**Cause.** A repo's later events leave a full window only behind one that has timed out. Each new connection began that time again.

**Fix** (`internal/tap/queue.go`). An event that a client leaves without an ack has timed out if it was first sent longer ago than the timeout. The log then names its repo too.

**Cost.** Events that merely went with that one count as late as well. If others were shed behind them, their acks bring repeats.

**Test.** `TestAnEventOnWhichEveryClientDisconnectsLeavesRoomForTheOthers`.
