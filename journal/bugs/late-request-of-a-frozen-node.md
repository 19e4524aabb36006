# A frozen node's request can meet a spent window (open)

**Found by** runs of `chaos` with paused nodes.

**How it shows.** A node is frozen, or its packets are held, after it has checked its permit. The request arrives in a later window, which the other nodes have spent, and is refused.
That is at most one refusal for each request that the node had in hand.

**Why no fix is possible.** The last check of a permit and the request's arrival are two moments, and nothing bounds the time between them. The sender cannot take back
bytes that have left, and the host checks no deadline. The owner cannot tell a frozen node from a dead one. To be safe it would have to keep the
permits of every node that ever died free in every window, for good, and a few crashes would leave a small host no allowance at all.

Any bound is a trade. Today such a permit counts until the host has answered a later request, or for 30 s. Always keeping it for 30 s would cover short freezes,
and would stop a small host's repairs for that long after each crash of a node that had its window's permits in hand. That was not tried.

The two refusals after a stall of 1.3 s, in [host-budgets](../host-budgets.md), fit the same cause, and have still not been traced.

**Test.** `budget.TestRequestsOfAFrozenNodeAreNotRefused` is expected to fail.
