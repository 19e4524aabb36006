# One connection's recovery spoilt the feed after the consumer's other cursors

**Found by** the independent test of the connectors. A reader without `replace` held a hidden account, and another connection of its name recovered or rebuilt from `empty`.
The first then got a second snapshot when the account returned, and no purge when it was deleted or erased. It got no error.

**Cause.** The recovery left the hidden repo out, and noted that in a mark of the consumer. Marks assume that all cursors at one place hold the same, which a recovery makes untrue.

**Fix** (`internal/changelog/recover.go`, `grant.go`). A position names a branch, and marks belong to one. Each recovery begins a new branch, and copies the marks of the repos that it leaves alone.
So does `empty` on a consumer that began `from=now`. Voiding the other cursors was no option: two readers that recover by themselves would void each other for ever.

**Cost.** A cursor grows by about six bytes for each shard that has recovered. Each recovery stores a mark for each withheld repo, until the consumer is dropped.
A recovery that lapses again sends once more the repos that it had added.
The limit on an ack now grows with the shards, since such a cursor passed 64 KB at about 1,500 of them (`feed.TestARecoveringConsumerOfManyShardsCanAck`).

**Tests.** `TestARebuildKeepsNoPurgeFromTheConsumersOtherCursors`, and at random `TestARecoveryLeavesWhatFollowsTheConsumersOtherCursors`.
