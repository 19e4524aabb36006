# Reads that waited for a stopped shard shut out those of healthy shards

**Found by** the independent test of the core. With two nodes of five down, 80 `getRepo` a second made two thirds of the healthy shards' downloads fail with `Busy`. 120 public counts a second did the same to all public reads.

**Cause.** A read reserved memory for its answer, 4.3 MB for a download, and then waited 15 s for its shard, however long that had been down. Scans and lists of records did so too.
The counts held the strangers' turns, which another fix has mended, and then their half of the sockets.

**Fix** (`internal/query/stopped.go`). A client's read first waits, with nothing reserved, for those of its shards whose leader the node has not heard of for 5 s.
Once reads have found a shard so for 10 s more, new ones wait only half a second.

It waits with a real call. What a node has heard is not enough to refuse on: without a controller it hears nothing of healthy shards that it does not hold.

**Cost.** A shard that returns after over 15 s is no longer waited for. A node without a controller makes one more call for each such shard of a read.

**Left.** In an outage's first half minute, the reads that came early still hold their memory for 15 s each. [Their sockets are bounded](early-reads-take-the-sockets.md). The operator's lists and lookups of identities wait as before.

**Tests.** `TestAReadReservesNothingWhileItsShardIsStopped`, `TestReadsWaitThroughAFailoverButNotForAStoppedShard`.
