# A test waited for a fork to follow a group that led in the same term

**Found by** `replica.TestAGroupThatMeetsAForkOfItselfDoesNotCrash`, once, in a full run of the checks.

**Cause,** by reading. The test waits until the fork follows the old group's leader. After a stall of 40 ms both take that leader for gone, and each can win the next term. Raft's leaders ignore each other within a term, so the wait never ends.

**The product is sound there.** With the case forced, nothing crashes, the old group takes a write, and the fork keeps its own rows. It is the layout that ends the old group, by removing its nodes.

**Fix.** The fork may not campaign while the test waits. The test still panics without the guard that it was written for. `TestAGroupAndItsForkThatLeadInOneTermDoNotMix` forces the other case. Each passed 600 times, six at once on one core.
