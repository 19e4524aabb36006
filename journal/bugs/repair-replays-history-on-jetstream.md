# A repair sent Jetstream a repo's history as new creates

**Found by** the independent test of [the fix for overtaken commits](jetstream-misses-an-overtaken-commit.md), which had caused it.

**How it showed.** After a gap of 3 s, one connection got 9,463 events in place of 5,500. With a lax host it took no fault.

**Cause.** Only a commit ended the time in which the stream may bring what the first load had. After a repair, the waiting commits that it had covered were taken for such.

**Fix.** Any new revision ends it.

**Left.** Such a frame is not verified. By reading, a relay that forges one before a repo's first change can have its true records sent again, twice at most.

**Test.** `changelog.TestARepairEndsTheTimeInWhichALoadCanHaveOvertakenCommits`.
