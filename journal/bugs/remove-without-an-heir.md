# Status advised a `remove` that could not succeed

**Found by** an independent, model-run test of replication (quorum-12).

**How it showed.** C was down, and B died. A new machine could not join, and `remove` timed out.

**Cause.** The membership group gave a removed voter's vote only to a node that was in its place already.

**Fix.** While a `remove` waits, a node that asks to join can be the heir. Status says to start one if no heir is up. This also serves a cluster of two.

**Cost.** An operator who starts a machine on each side of a partition, and removes each side from the other, now gets two clusters. Going on with no heir was rejected, since two commands alone would then do that.

**Test.** `cluster.TestALostVoterIsRemovedBesideANewMachineWhileTheThirdIsDown`.
