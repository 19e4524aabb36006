# One broken link between two nodes stopped repairs for good

**Found by** the independent test of the core. Its script was lost, so the bug was reproduced with `atsim` and the new step `cut-link`: 78 of 300 repos stayed behind.
The independent test of the clients met it as a feed that silently lacked some shards.

**How it showed.** Two of three nodes could not reach each other, and both reached the third. No shard lost its leader, but repos that
needed a fetch stayed behind for as long as the link was down.

**Cause.** Raft keeps a leader that a majority reaches, and a call only ever went straight to the leader. So a shard's leader could get no permit from a host's owner
at the other end of the link. Every other call between the two had the same fault: listings' rows, orders, reads and feeds, the controller's surveys, and
the rebuilding of a replica. In virtual time, first loads never ended, a node never became ready, and the cluster never became balanced.

**Fix.** In the transport, so that it covers all of them (`internal/cluster/peer/detour.go`). While a lane's connection is down, the same connection is
made inside a stream to a third member, with TLS from end to end. The third dials only members. Raft's lanes return to the direct link as soon as it
answers; other calls and streams finish where they began.

Forwarding each kind of call would have left Raft's own messages and snapshots stuck. Moving leads away from the link cannot help a client of either node.

**Wrong guess.** That only members need to carry detours. The random test wiped the third node. It could not be admitted until the other two had elected
a leader, and they could not reach each other. An empty node now carries detours to its `--join` addresses and to the node that last called it.

**Cost.** The two nodes' calls fail for about 2 s, and their Raft traffic for about 3 s. Then that traffic takes two hops. While a node is down, each of the
others asks a third to dial it, four times a second for each lane in use. A way that needs two go-betweens is not found.

**Test.** `TestLinkSeeds` in `internal/virtual`: without the fix 5 of its first 6 seeds fail. `TestABrokenLinkIsBypassedUntilItIsMended` tests the transport.
