# A down node could not be removed after a live one (verify-2)

**Found by** an independent, model-run test of recent fixes.

**How it showed.** Of five nodes one was down, and a live one's removal waited for it. The down one's removal then waited too, until it was taken for dead.

**Cause.** The membership group was to shrink to three, and the live node left its placement first. A live voter goes only when all wanted voters have caught up, and the down one was still wanted. The planner would change that only once the group was at rest.

**Fix.** A down node that is being removed leaves the placement at once if it holds up such a removal, and enough copies remain. The group's leader still takes one step at a time, and the down voter first.

**Not chosen.** Shedding down nodes first misses one that goes down after the other's removal has begun.

**Test.** `cluster.TestADownNodeCanBeRemovedWhileALiveOnesRemovalWaitsForIt`.
