# Downloads from a shard that had just stopped filled the clients' memory

**Found by** reading. Other clients got 503 for up to half a minute.

**Cause.** A read reserved its memory unless the node knew that its shard had no leader, and a node learns that late.

**Fix** (`internal/query/stopped.go`). Only half of the memory that a read could have is given out on trust. Beyond that, the read's shards must first answer a trial read, and it waits for that with nothing reserved.

**Cost.** While the clients' memory is that full, each read takes one more round trip. Reads that were under way when the shard stopped keep their memory until they time out.

**Test.** `query.TestDownloadsFromAShardThatHasJustStoppedLeaveMemoryForOthers`.
