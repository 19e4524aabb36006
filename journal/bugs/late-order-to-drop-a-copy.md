# A late order could delete a copy that had come back

**Found by** the review of replication, by reading.

**How it would show.** An order to delete a moved copy is held up. The shard returns to that node, which hears from its leader but not yet from the controller. The order then deletes a voter's data.

**Cause.** The order was checked only against the node's own layout, which may be as old as the order.

**Fix.** It carries the term and commit index at which the leader reported the copy gone. A replica whose log has passed that stays.

**Cost.** None.

**Test.** `cluster.TestALateOrderDeletesNoReplicaThatHasComeBack`.
