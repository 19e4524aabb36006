# Replacing a disk with `--replicas 2` stopped its shards for good

**Found by** the independent test of the operator's tools.

**How it showed.** The new disk joined, and the shards that the old one had held never had a leader again. A cluster of two nodes did not even admit it.

**Cause.** Removing a voter takes a quorum, and a quorum of two is both.

**Fix.** For that same reason the survivor has every committed entry. It writes the removal into its own log as committed, in a new term. The danger is that both voters do so, one after the other.
The controller therefore commits a placement without the lost node first, and orders only a node that is in the placement. Silence alone is never enough: the operator must have replaced or removed the node.

**A wrong guess.** Placement alone shut out a survivor that was being moved away, as the independent check of this fix showed. Lost nodes are now marked, and an unmarked survivor is put back.
A voter that is only just joining a sole voter is no survivor: that one commits alone until it has applied the change (`replica.TestAVoterThatIsOnlyJustJoiningIsNoSurvivor`).

**Left.** A survivor whose log holds an unfinished promotion of a third node cannot know who has the lead, and waits. A silent node of two cannot be removed, only replaced:
an operator on each side of a broken link could otherwise make two clusters.

**Cost.** The shard has one copy until the rebuild ends.

**Tests.** `cluster.TestADiskWithOneOfTwoCopiesIsReplaced`, `TestANodeWithOneOfTwoCopiesIsRemovedWhileSilent`, `TestASurvivorThatWasBeingMovedAwayGoesOn`, `replica.TestTheSurvivorOfTwoVotersGoesOnAlone`.
