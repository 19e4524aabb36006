# A reader that had lost the relay kept its role

**Found by** the independent test of the core.

**How it showed.** In a cluster of four, packets between the reader and the relay vanished. The others read for themselves, and the reader's own shards got no frame for as long as that lasted.

**Cause.** A reader offered the stream to others only while it was slow and had followers. A dead connection is neither.

**Fix.** It also does so after 2 s without a connection. Another node takes over only if its trial gets frames. Simply declining the role would have sent it round the cluster
whenever the relay is down, with a new connection and no backoff at each turn.

**Cost.** While a relay is down, each node dials it once more every 30 s.

Smaller clusters had [the same fault](small-cluster-without-its-relay.md).

**Test.** `engine.TestAReaderThatLosesTheRelayHandsOver`.
