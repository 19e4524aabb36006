# A start judged its settings by a store that was behind

**Found by** the independent test of the operator's tools, as two finds.

**How it showed.** After a kill within 15 s of a change of collections or scope, the new setting was refused once. A new mirror of chosen repos started without its flag.
And a node that had missed `collections set` refused the new list if it started before its peers.

**Cause.** The checks read the store as of its last flush, while the Raft log was being replayed. Peers that did not answer were taken to know no other list.

**Fix.** A start waits for the replay: to the stored commit index, or to the log's end where the node is the only voter. It goes on if that stands still for 3 s, as on a full disk.
A member of a cluster refuses a list only after a linearizable read of the first shard, which takes every order, and waits for that.

**Cost.** After a crash the node opens its routes, and leads any shard, only once all have replayed. A member with a wrong list waits and warns, where it exited, while the first shard has no majority.

**The log's end.** A cluster's last entries need an election, so a change of scope that was the last entry of every shard at a kill was still missed. That was found by reading.
A start now takes the scope from the last header in each shard's log. Waiting for the election lost: it may need `trust-disk`, which needs the node's routes.
The entry may yet be given up, so a setting that differs from either the store or the log counts as a change, and asks the peers.

**Tests.** `engine.TestAStartAfterAPowerCutIsJudgedByWhatWasAcknowledged`, `engine.TestAStartIsJudgedByAChangeOfScopeAtTheEndOfTheLog` and `engine.TestANodeThatMissedAListWaitsForItsPeersToKnowIt`.
