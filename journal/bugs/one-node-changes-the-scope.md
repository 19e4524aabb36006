# One node's flag changed the scope of the shards that it led

**Found by** the independent test of the operator's tools.

**How it showed.** One node of a mirror of the whole network was started with `--dids`. New accounts of its shards were left out with no error, and the other nodes then refused to restart.

**Cause.** Each leader records its own setting. Only a node with neither `--dids` nor `--whole-network` was checked against the data and its peers.

**Fix.** A node whose setting would change the scope waits until most of the nodes have answered, and exits if any has the other setting. A node that agrees with its data asks nobody, so a stray one that keeps restarting cannot keep it from starting.

The independent test of that fix started such a node last, with data from before the change. It now exits when it would lead a shard of the other scope.

**Cost.** The scope can no longer be changed by restarting one node at a time.

**Test.** `TestOneNodeCannotChangeItsClustersScope` and `TestANodeThatMissedAChangeOfScopeDoesNotUndoIt` in `internal/engine`.
