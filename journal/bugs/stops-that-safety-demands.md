# Open bugs of the cluster that no rule can mend

**Found by** the list of known bugs. In each, a node holds and hears just what it would in a second run, where the opposite is needed. Any rule acts alike in both. Each test is expected to fail.

## An empty node waits for a cluster that is switched off (K119)

**The second run.** The founder is wiped, hears one call of its cluster, and is then cut off. A machine that is off and a cut both answer nothing. If the wait ends after any time, a longer cut founds
a second mirror, which confirms orders that are later lost. `calledByAClusterThatEnds` in `virtual` plays that run.

**Considered.** Taking `--restore` for the operator's word that the old cluster is gone. But it has called since that word was given, so the word was wrong at least once. A restart of the waiting node gives it anew, and the log asks for that.

**Test.** `cluster.TestAnEmptyNodeStopsWaitingForAClusterThatIsSwitchedOff`.

## A fault during growth or a rebuild stops shards (K121)

A shard that has two whole copies and loses one has one. To confirm a write at once is to confirm it on one disk. To go on once the new copy is whole is K120's rule,
which [lost a write in 20 of 1,000 walks](../absent-votes.md#k120-tried-again) of the model. To give the empty node its vote beforehand breaks the rule that an empty disk catches up first.

**Test.** `cluster.TestAShardThatIsBeingRebuiltOutlivesASecondFault`.

## A restart just after another node's loss waits (K122)

**The second run.** B and C confirm a write that has not reached A. C is cut off, and B restarts on a disk from a moment before. A and B then hold what they would after a plain restart, and to go on loses the write.

**Considered.** A mark of a clean stop is copied with the disk. A shorter wait before C loses its vote narrows the window, but every hiccup would then leave two voters, and so K120's stop. It does nothing for a power cut.
A node that is told to stop could first have C demoted. That helps no crash, and must be done within the 8 s of its handover. It was not built.

**Test.** `cluster.TestARestartJustAfterAnotherNodesLossNeedsNoOperator`.

## A lone node waits for the peers that `--join` names (K134)

**The second run.** The cluster did grow, and this is a copy of the disk from before, with the peers out of reach. The earlier rule, to serve, [lost confirmed writes](what-a-disk-cannot-know.md).
`cluster.TestADiskFromWhenTheNodeWasAloneAndNoPeerInReach` gives the node the same disk, settings and silence as the test below, and demands the opposite. `trust-disk` ends the wait.

**Test.** `cluster.TestALoneNodeServesWhileItsFuturePeersAreAbsent`.

## A removed machine can join from another address (K142)

**The second run.** The operator starts a new machine with the secret, which is all that joining takes. The removed machine can send the same bytes.

**Considered.** Keys for each node do not help while the secret gets a new key. A secret that the cluster changes by itself would shut out every wiped node, which has only its settings.
An operator's approval of each join would work, and would end the released promise that a node joins, or replaces its disk, by being started.

**Test.** `cluster.TestARemovedMachineCannotJoinFromAnotherAddress`.

## A clone with its memory confirms writes twice (K161)

**The second run.** One node of three is out of reach, and the other two must go on. Each side of the split sees just that, since the clone has every key, number and nonce of the original.

**Considered.** Noticing a jump of the clock fails for a clone that is made without a pause. A hypervisor's generation id is outside the copy, and would do where there is one. Nothing here can test that, so it was not built.

**Test.** `replica.TestACloneWithMemoryIsShutOut`.

## Nodes that a recovery gave up go on serving (K162)

**The second run.** For the two that are cut off, the third has died, and they must go on. For the third, the two are destroyed, as its operator says, and it must recover. No message passes between the sides.

**Considered.** A lease from the membership group, which the recovery waits out. The nodes that were given up can be most of that group, and then renew it themselves, as in any cluster of three.
Where they are not, it would stop all healthy shards whenever the membership group has no leader, and would rest on clocks.

**Test.** `cluster.TestNodesThatARecoveryGaveUpConfirmNoWrite`.
