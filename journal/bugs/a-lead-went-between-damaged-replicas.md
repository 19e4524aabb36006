# A lead went to a damaged replica and back without end

**Found by** the list of known bugs (K128), from one run with a flipped bit in a table's index.

**Causes.** The controller gave the lead back in each round, four times a second. It already leaves a replica alone for 30 s after that has declined a lead (`cluster.TestALeadIsNotGivenBackToANodeThatCouldNotUseIt`).
Reading the other ways in which a lead moves showed a second loop. A declining replica always picked the same successor, so two damaged ones passed the lead between them, and the sound third never got it.

**Fix.** Each decline picks the next voter.

**Test.** `replica.TestALeadThatTwoReplicasCannotUseReachesTheThird`.
The first trigger was tried again on three whole nodes, six times. The shard was rebuilt once each time, and only one lead moved.
