# A deputy keeps the budgets of a stopped shard

## The problem

A host's budget is in one shard, and its repos are in all. With two nodes of five killed, some shards stop. Repairs in the healthy shards then waited
without end, at every host whose name hashes to a stopped one.

## Options

Only the last was built. They differ in what can go wrong.

| Option | Why not, or why |
|---|---|
| Fall back to the next shard's leader | The two nodes may be cut off and not dead. Their shard then still grants permits, and the host gets two allowances. |
| Let repairs use the ledger's reserve with no permit | The reserve is released as a window ends, and a host that counts by address has none. |
| Keep all budgets in the membership group | One leader on every request's path, and each of its elections would pause all hosts. |
| **All nodes witness who keeps each shard's budgets** | No log and no election. The cost is a call a second between each two nodes. |

A leader claims its shards before every node once a second, and may grant for 5 s if at least half agree. A witness that has heard no leader for 5.25 s backs a deputy,
which may grant for 2 s if more than half do. "At least half" is enough for the leader, so an even split stops no host that had an owner.
A plain head count was my first mistake: with zones of 3, 1 and 1 nodes, losing the large one leaves every shard working and would have stopped every request. The membership group has no majority then either.
So with three zones or more, one zone counts for no more than all the others.
A leader whose claim ran out starts again as a new owner would, with a single request.

The deputy must hold a replica of the shard, since only that has the saved limits and pauses. Any other node would have to be refused to learn a hidden limit again. [After 335 s with no such node](bugs/no-deputy-without-a-copy.md), that is the lesser harm.

## What it costs

- A node that reaches fewer than half of the members sends no request, even if its own shards have leaders.
- The deputy saves nothing. A pause that a host asks of it is unknown to the returning owner, whose first request can be refused.
- At first it listed no host, so a silent loss there was found only when the shard was back. It now runs an owner whose saves go nowhere. An order to sweep still waits for the shard, and so does the reading of a relay's lists.
- Witnesses are the members that are not declared dead. Two sides of a cut can disagree about that for a while, and `TestP6NoTwoClaimsHoldAtOnce` does not change the members.
