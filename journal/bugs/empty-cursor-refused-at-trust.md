# A new consumer with `cursor=empty` was refused if it waited through `trust-disk`

**Found by** an independent test of [the fix for lost consumers](consumer-from-lost-writes.md), which caused it. Ten of ten clients that connected during the outage got a final `Restored`, and raised the alert.

**Cause.** The opening reached the shard before the news of the trust did. A connection from `empty` counts as one without a cursor, which is right for taking the consumer over. So it was refused as if it had gone on from a doubted ack.
That fix had moved the trust ahead of the openings in its test, which hid this.

**Fix** (`internal/changelog/gap.go`). A request says that its connection began from `empty`. Such a connection ends with `Unavailable`, and the client goes on with its cursor, or with `empty` again.

**Cost.** None beyond the one reconnection that each connection without a cursor has.

**Tests.** `feed.TestAnEmptyCursorThatCameBeforeItsShardHeardOfATrustIsNotRefused`. `TestATrustedDiskStopsNoConsumerThatHasACursorIsResumedOrIsKnownToBeNew` opens on both sides of the trust.
