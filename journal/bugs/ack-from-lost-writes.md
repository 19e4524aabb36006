# A consumer without a cursor was not told of writes that `trust-disk` gave up

**Found by** reading, in the fix for [cursors](cursor-from-lost-writes.md).

**Cause.** An old disk takes the consumer's ack back together with the writes. Tap's app went on from there, kept what it had been sent of them, and got their ids again for other events.

**Fix** (`internal/engine/trust.go`, `internal/changelog/gap.go`). No trace shows whether anything was lost, so the order itself counts. A node that has yet to catch up notes it on its disk before it acts, and tells every shard, again after each start.
The shard refuses a connection without a cursor until the consumer is resumed, dropped or starts again, or acks from a cursor. It also stops one that came before the shard was told, and moves Tap's ids on.

**Cost.** Such consumers wait for the operator after every `trust-disk` that was needed, even if nothing was lost. A node that was ever trusted makes one write in each shard at its start.

**Left.** The shards are not told if the trusted node is lost for good in the moment before it reaches them.

**Tests.** `TestAConsumerWithoutACursorIsToldOfWritesThatTheSameClusterHasLost`, `TestATrustedDiskStopsNoConsumerThatHasACursorIsResumedOrIsKnownToBeNew`, `TestATrustedDiskStopsAConsumerWithoutACursorUntilItIsResumed`, and with the real programs `TestTapIsToldThatTrustDiskMayHaveGivenWritesUp`.
