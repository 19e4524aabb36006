# Tap's ids could repeat once a shard was far past its last ack

**Found by** an independent tester, by reading. One event without an ack keeps a shard's saved position still, while a full backfill gives out hundreds of millions of ids there.

**Cause.** An erasure, damage or a drop moved the ids on by 2^26 for each shard, which was taken to be more than a reader can use past its ack. Nothing held the reader to that. A mirror that was restored had permits already.

**Fix** (`internal/changelog/dated.go`). A reader that goes further first has the leader note how far, and every later shift goes past that.

**Cost.** One write for each 2^24 slots of a shard, once a hub has used 2^26 there.

**Test.** `engine.TestNewIDsPassThoseThatWereGivenFarBeyondTheLastAck`.
