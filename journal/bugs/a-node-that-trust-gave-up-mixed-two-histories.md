# A node that trust had given up came back, and two nodes panicked (panic-1)

**Found by** an independent, model-run test. `trust-disk` was run on a disk that was old, and the third node then returned with its data. Two nodes panicked on a negative count of waiting commits.

**Cause.** Raft takes a follower's committed entries for the leader's own. So the returning node got the rest of another history on top of its own, and its rows no longer fitted each other.
The panic itself had been guarded against before d3119853, and the count still went negative.

**Fix.**

- A hearing that trust ends without some voter skips 2^20 terms, so that no term is used in both histories.
- A replica that is sent a later term's entry at an index which it has applied takes no further part. Its node stops, and says to start it empty. Rebuilding the replica in place would destroy the only copy of the lost writes.
- A negative count is reported as damage, and set to zero.

**Cost.** One comparison for each append.

**Left.** If a node on the last release is the one that is trusted, no terms are skipped, and the histories may not differ in that way.

**Test.** `cluster.TestANodeWhoseWritesTrustGaveUpIsRefused`, and `shard.TestANegativeCountOfWaitingCommitsIsDamage`.
