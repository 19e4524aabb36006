# Tap's channel sends nothing while shard 0 has no majority (open)

**Found by** the independent test of the core, with two of five nodes killed. The feed went on for nine healthy shards. Nothing is lost.

**Cause.** All clients share one queue, and the lead of shard 0 decides which node keeps it.

**Why it is open.** Any single group that chooses the node can lose its majority. A queue on each shard's leader would not, but every connection would then merge a stream from each of them, with a lease for each. That was not tried.

**Test.** `TestTapSendsTheOtherShardsWhileShardZeroHasNoLeader`, expected to fail.
