# A new leader spent the reserves of two full disks where one would do

**Found by** `replica.TestANodeCanBeAddedWhileMostDisksAreFull`, which failed in about 6 of 9,600 runs.

**Cause.** In those runs the lead moved just as the last disk filled. A leader that needs a full disk for its quorum picks the one that is least behind, and went by Raft's match.
A new leader has no match for anyone. So it picked by id, sent that disk its whole backlog, and then changed to the other.

**A wrong guess.** That the test's cut had lasted long enough for a follower to count as silent. A trace of the appends showed all three live throughout.

**Fix.** A follower that is being probed counts as having all that it has not yet denied. Probes carry no writes, so each is asked before any is chosen.

**Test.** `replica.TestANewLeaderSpendsTheReserveOfTheDiskThatIsLeastBehind`, which failed 20 times of 20.
