# An unfinished recovery was not safe beside 45b8896

**Found by** reading what a recovery uses before the raise. Neither bug was released.

**One name, two calls.** The call that asks a shard for the mirror's apps and consumers was named `shard.present`. So is a released call that asks whether a leader runs, and gRPC let the later handler win.
A node that was rolled back would have answered "none", and the recovered shard would have dropped every app and consumer. Among new nodes, the older call lost its check that the leader had started.

**A checksum over a new field.** `cluster.json` sums the layout, which had `witness` during a recovery. 45b8896 drops the field, finds another sum, and takes the disk for damaged.
On the real programs, a node that was rolled back in mid-recovery did not come back as itself.

**Fix.** The call is `shard.witness`, and a second handler for any name panics. A shard whose witness runs the older program waits, and logs why. Until the raise, the sum leaves the field out.
`MayBeOld` is only part of an answer, which an older node shortens.

**Tests.** `peer.TestTwoCallsCannotShareAName` and `cluster.TestTheNodeFileOfAnUnfinishedRecoverySurvivesARollback`.
On the real programs, a recovery was killed once the field was on disk. It then ended whole with one survivor rolled back, and with both.
