# One flipped bit kept a member from starting, although its peers were sound

**Found by** the list of known bugs (K19), and reproduced on the real program by the independent test of that list.

**How it showed.** With a bit flipped in a table's metadata, one node of three exited at every start until an operator emptied its directory.

**Cause.** A rebuild needs a running replica, and the node could not get that far.

**Fix.** The node asks its peers whether every group has a working majority without it. If so it empties its directory and joins the peers that it knew.
It ignores `--join` for that, as a list that names only itself would found a second cluster. The old files are deleted and not set aside: no erasure would reach them.

**A wrong guess.** The first fix counted a group without a leader only if the layout placed it on the node. A node leaves the place when a move begins, so one that was being drained
deleted the only copy of its shards, as the independent check of this fix showed. Now every such group counts, all other members must answer, and a drained node never empties itself.
The first fix also let a note on disk finish the emptying at a later start, which would have deleted a copy that had been put back. The note now holds only addresses.
A crash in the middle of the emptying may leave a directory that is refused until the operator empties it.

**Left.** A lone node, and a member that a majority needs, still refuse to start. They hold data that may exist nowhere else.

**Cost.** All of the node's shards are copied again, and it has a new id. A start that is refused takes 10 s longer.

**Tests.** `engine.TestAMemberHealsWhicheverFileIsDamaged`, `TestADamagedMemberThatIsNeededKeepsItsFiles`, `TestANoteFromAnEarlierStartDeletesNothing`, `cluster.TestAShardWithoutALeaderMayNeedAnyNode`, `TestADrainedNodeDoesNotGiveUpItsDisk`.
