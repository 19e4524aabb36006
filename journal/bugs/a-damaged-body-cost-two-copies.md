# One damaged body on the leader cost two copies (bulk-1)

**Found by** an independent, model-run test of the bulk files.

**How it showed.** A node came back from a restart, and one byte that it had missed had flipped on the leader. Both copies were discarded, and the shard stood for 26 to 56 s.

**Cause.** The leader forgot the entry, so the follower dropped its sound copy for a snapshot. The leader then dropped its own as damaged.

**Fix.** The leader hands its lead to another voter, whose log serves the entry. It forgets the entry only after 5 s, and only if the store no longer names the body, since a snapshot would fail on it too.
If the third node is down as well, commits wait for it: the body is written once, so no second copy of it is left.

**Test.** `replica.TestAFollowerKeepsItsCopyIfOnlyTheLeadersBodyIsDamaged`.
