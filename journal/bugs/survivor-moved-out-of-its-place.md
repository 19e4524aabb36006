# A shard stayed stopped after a disk was replaced during a move (K123)

**Found by** a rerun of case K123, which had passed once after its first fix.

**How it showed.** With two copies, one holder got an empty disk while the other copy was being moved. One shard of 16 never had a leader again. A loop on busy cores showed it in 8 tries of 48, and one on idle cores in none.

**Causes.** We had expected only the third.

1. The old end of the move still called itself leader, so the planner replaced the dead voter as in any repair. The place then had neither voter, and only a node in the place is told to go on.
2. In the middle of a change, the survivor goes on only with the third voter, which alone can show that nothing more was committed. The planner named the empty node, since the third was on its way out.
3. If a new term's first entry had reached only the old end, the new end took that for its having gone on, and both refused.

**Fix.** The repair of such a group calls the move off. A survivor reports its third voter, which becomes the heir (from version 6). The old end counts as gone on only if it has committed past the end of the change.
The same loop then passed 192 of 192 on busy cores.

**Tests.** `cluster.TestARepairKeepsTheOnlyVoterThatCanOutliveALostOne`, `TestTheHeirInTheMiddleOfAChangeIsTheThirdVoter` and `replica.TestOneEndOfAMoveOutlivesTheOtherVoter`.
