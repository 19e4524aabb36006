# The Go client could not ask for `from=ack`

**Found by** an independent tester, by reading. A Go program that goes on from its acks was sent snapshots on top of what it held once its consumer had been dropped, and so kept records that were deleted meanwhile.

**Cause.** The feed had the parameter, and the client had no field for it.

**Fix.** `client.Feed.Existing`. The program must set it, since only it knows whether it holds data. One that brings a cursor was refused already.

**A lead that was no bug.** A first connection can get a cursor before any shard has created the consumer, and `from=ack` is then refused. That cursor works without `from=ack`. Changes come only from a shard that has the consumer, so a program that holds data is never refused so.

**Test.** `client.TestAnExistingConsumerIsNeverCreated`, which fails with the fix undone.
