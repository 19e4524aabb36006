# After a restore, a cursor of format 1 stopped the sink

**Found by** the independent test of backups, and the review of the change log, by reading.

**Cause.** Such a cursor has its cluster only in its checksum, so a restored mirror took it for a damaged one, and said `InvalidCursor`.

**Fix.** The checksum is also tried with the id of the backup's cluster. A first try went by the cursor's shape alone, and so took a stranger's cursor too.

**After two chained restores** it still got `InvalidCursor`, as an independent tester read, so the sink stopped instead of emptying its tables. Only the backup's own cluster is known by its id.
But each shard has the mark of the chain's first cluster, which is the id's checksum but for one bit, and the cursor's checksum goes on from that. So a restored mirror asks a shard for it before it refuses a cursor (`internal/feed/cursor.go`).

**Left.** The releases did not always keep that mark. If one of them made a restore of the chain, or had restored the cursor's own mirror, nothing tells the cursor from a stranger's, at which the sink must stop.

**Tests.** `TestACursorOfFormat1RecoversFromARestore`, `TestACursorOfFormat1IsKnownAfterAChainOfRestores`, `feed.TestACursorOfFormat1IsKnownByTheMarkOfAnyCluster`.
