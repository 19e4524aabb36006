# One shard without a majority held up every other shard's erasures

**Found by** the second independent test of the clients and connectors.

**How it showed.** With two of five nodes dead, an erasure in a healthy shard still waited for "its turn" after 100 s.

**Cause.** A node asks all shards for their counts of erasures in one call to each node. Its patience covered only a call that no node took, and not a replica that took it and then waited at its barrier.

**Fix.** Each shard is asked by itself, with a deadline. Tap's hub had the same fault, and uses the same function.

**A second cause** made the new test hang one time in four. An entry that the stopped shard had not committed kept its Raft file from being deleted. Such entries were copied forward only after two more files had been filled.
They now also are once the wait for absent nodes has ended.

**Tests.** `TestAnErasureEndsWhileAnotherShardHasNoLeader` in `internal/engine`, and `TestAGroupWithoutALeaderHoldsNoShreddingUp` in `internal/replica/raftlog`.
