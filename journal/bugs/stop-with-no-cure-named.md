# No node could join, and status named no cure

**Found by** a second reader of the tests, who saw five copies stay stopped, and then by the wipe that was put back into `virtual.TestZoneSeeds`.

**The hang was the test's.** An empty node's start returns only once a majority has admitted it, so the test never came to `trust-disk`. With that start beside the rest, 24 runs of 24 ended within 8 s.

**The bug beside it.** In 1 seed of 16 only the membership group was stopped: two of its five voters had restarted, and a third had an empty disk. That node never became ready, and status did not mention `trust-disk`.

**Cause.** The advice was given only while a *shard* had no leader.

**Fix.** It is given for any group. The scenarios' new step gives the order only if status advises it.

**Tests.** `cluster.TestStatusNamesTheCureIfOnlyTheMembershipGroupWaits`, `TestFiveCopiesLoseADiskWhileTwoAreDown` and `virtual.TestFiveCopiesSeeds`.
