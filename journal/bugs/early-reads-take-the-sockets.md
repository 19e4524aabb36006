# Reads of a shard that had just stopped took a node's sockets

**Found by** the independent test of the core, and left open by [the first fix](stopped-shard-starves-healthy-reads.md).

**Cause.** A node takes 5 s to doubt a shard and 10 s more to call it stopped. Each read that came before then waited 15 s, however many there were.

**Fix** (`internal/query/stopped.go`). A client's read that has had no answer for half a second is late. Late reads may hold a quarter of the sockets. A further one goes on only if its shards answer a trial read in half a second.
That needs no word from the controller, and spares slow reads of healthy shards. Tails of the apps' logs are covered too.

**Cost.** A timer for each read. In a failover or under overload, reads beyond that quarter get 503 after a second, where they used to wait.

**Test.** `query.TestFewReadsWaitForAShardThatHasJustStopped`.
