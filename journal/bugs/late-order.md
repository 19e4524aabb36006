# An old try of an order ran after later orders, and undid them

**Found by** the independent test of the core under node faults. The review of replication listed the other calls that were open to it.

**How it showed.** With one node cut off, `unhide` and then `hide` were both acknowledged. Seconds after the cut healed, 6 to 13 of 200 accounts were visible again,
in 11 of 28 cuts. With `untrack` and then `track`, records were purged.

**Cause.** The first try of `unhide` sat in the sender's TCP queue. The caller gave the link up and repeated the call at the new leader. After the healing
the old node got its leads back before the kernel's next retransmission, and ran the old try. Idempotence does not help when another order lies between the two tries.

**Fix.** [Tickets](../order-tickets.md), for `repo.order`, `host.hide`, `exclusions.note`, `collections.order`, `consumer.open`, `consumer.drop`, `consumer.delete` and `cluster.change`.
The last also ends a late `remove` or `drain` after `resume`.

Tickets stop only tries that were given up. Two kinds of work went on *with fresh tries* after their caller had gone:

- [Drops](late-drop.md) of consumers and apps.
- An HTTP handler that never read its request's body. Go's server notices a client's hang-up only once the body has been read. So `POST /v1/hosts/unhide` with the body `{}`,
  sent to a cut-off node and abandoned, ran when the node returned, up to an hour later. The new random test found this in 8 of 8 seeds, after the tickets were in.
  Such routes now read the body first. A host's order must also be placed within 15 s; only the wait for its accounts may take the hour.

**What remains.** A request that has had no answer is still in progress. If the client's hang-up cannot reach the node either, the order may take effect until the route's deadline.

**Cost.** One more round trip to the leader for each try. After a caller vanishes between its two messages, that shard's next order waits up to 250 ms.

**Test.** `TestOrderSeeds` in `internal/virtual`, on a network that now delivers held bytes up to 10 s after a cut. On the released code 6 of 8 seeds end with an order undone.
`internal/cluster/rpc/order_test.go` tests the line itself.
