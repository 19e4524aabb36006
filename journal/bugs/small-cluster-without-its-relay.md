# Below four nodes, one that alone had lost the relay depended on sweeps

**Found by** looking for siblings of [the reader's fault](reader-without-its-relay.md).

**How it showed.** The node's shards got no frame while the others did, and their commits came minutes later, as repairs.

**Cause.** In a small cluster each node reads for itself, and had no other way to the stream.

**Fix.** After 5 s in which another node has the relay and it has not, it becomes that node's follower (`engine/borrow.go`). It reads for itself again
when a trial of its own gets frames, or when the lender fails. One reader for every cluster would have done too, but would make each failover of the reader a pause for all shards.

**Cost.** A node without a relay asks the others once a second. A borrower dials the relay every 10 s.

**Test.** `engine.TestANodeThatAloneLosesTheRelayBorrowsTheStream`.
