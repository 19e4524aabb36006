# Hiding a host could stop half way

**Found by** the independent test of the core under node faults.

**How it showed.** A node stalled as the order was passed to the shards, and the caller hung up. 92 of 300 accounts stayed visible for good, while `/v1/exclusions` listed the host.

**Cause.** The order went to all shards under the request's context, nothing finished it, and the list showed a host that any shard had.

**Fix.** The order holds once shard 0 has it, and the list is shard 0's. The other shards are told only to *look*: each leader reads shard 0's hosts with a barrier, and writes the difference,
one reading at a time. The order's node tells them and waits for the accounts. Shard 0's leader tells them too, when it begins to lead and after each order, until each has answered.

The review proposed to number the orders, as for collections. That needs a new stored field. A message that carries no list needs none, and cannot be stale.
Letting the work outlast its caller was not enough: it dies with its node, and can overtake a later order.

**Cost.** Each order makes every shard read the whole list of hidden hosts. A host that an earlier release left half hidden becomes what shard 0 says.

**Test.** `TestAnOrderAboutAHostIsFinishedWithoutItsCaller` in `internal/engine`.
