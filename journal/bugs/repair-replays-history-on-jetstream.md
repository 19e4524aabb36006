# A repair sent Jetstream a repo's history as new creates

**Found by** the independent test of [the fix for overtaken commits](jetstream-misses-an-overtaken-commit.md), which had caused it.

**How it showed.** After a gap of 3 s, one connection got 9,463 events in place of 5,500. With a lax host it took no fault.

**Cause.** Only a commit ended the time in which the stream may bring what the first load had. After a repair, the waiting commits that it had covered were taken for such.

**Fix.** Only a commit that is no later than the load is taken for such. The first fix had a repair end that time, which [lost commits](repair-loses-an-overtaken-commit.md).

**Left.** Such a frame is not verified. By reading, a relay that forges one before a repo's next commit can have its true records sent again, twice at most.
Checking its signature would lose a true commit whose key has been replaced since, and a relay could still replay a true one. Jetstream promises at least once, so the repeat is the safer error.

**Test.** `actor.TestAfterARepairOnlyTheCommitsOfTheFirstLoadMakeItNews`.
