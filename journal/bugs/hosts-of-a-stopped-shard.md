# Healthy shards' repairs wait for a stopped shard (open)

**Found by** a review of the known limits, and reproduced by the independent test of them.

**How it shows.** Two of five nodes are killed, and some shards lose their majority. Of the other shards' repos that then lose a commit, 14% to 45% are not repaired in two minutes.
No answer is wrong, and the repairs go on once the stopped shards do.

**Cause.** A host's budget is kept by the leader of the shard that its name hashes to. While that shard has none, nobody gives a permit.

**No fix keeps both the limit and every owner.** Let a shard's replicas be A, B and C. To C, D and E, these two cases look the same:

1. A and B are dead.
2. A and B are cut off together. They are the shard's majority, so one of them leads it and spends the host's whole allowance.

If C, D and E ask the host in the first case, they do so in the second, and take it over its limit. A refused connection
proves no death, since a firewall sends the same. So the owner in the second case must stop, although its shard is whole. And it cannot tell that case from a third, in which C, D and E are dead.

Nor does it help to keep a part of the allowance free for C, D and E. The host may have told A to stay away for five minutes, or have lowered its limit, and they cannot hear of that.
In general, any two sets of nodes that may ask one host must have a node in common. Two shards' majorities need not. So wherever budgets are kept, some fault leaves a whole shard unable to ask.

Nor does taking turns by the clock help. Let A, B and C hold one shard and C, D and E another, and let both keep needing repairs at one host.
To repair within ten minutes, each side must ask at least every 600 s when the other is dead, and so also when it is only cut off.
Then some request of one side follows one of the other within 300 s. If the host answered the earlier with `Retry-After: 330`, the later breaks it.
So no design both obeys `Retry-After` and repairs every shard that has a majority in time.

**For fewer faults a trade is possible, and was not built.** It would cure the case that was reproduced, since the membership group has five voters from five nodes up. Each owner would need a lease from the membership group's leader as well, who would stand in for the shards whose lease has run out.

| It would | But |
|---|---|
| Let repairs and lookups go on while a minority of the nodes is down | Stop every fetch while the membership group has no majority, which today stops none |
| Keep two keepers from spending one allowance | Lose the learnt limits and the pauses at each change of keeper, unless those too were kept in that group. A host's `Retry-After` would be broken. |
| | Not bring back those hosts' listings, whose state is in the stopped shard |

A stand-in that waits out the longest `Retry-After`, 330 s, would keep the pauses. It still needs the lease, since the owner in the second case must have stopped. And it is too late for the test, which wants a request within 8 s:
the owner may have been told to wait in its last moment, before any other node heard of it.

**Test.** `hosts.TestAHostIsAskedWhileItsOwnersShardHasNoLeader` is expected to fail.
