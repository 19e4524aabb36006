# A host's deletion is not confirmed while an app is stalled on that repo (open)

**Found by** a lead of an independent tester. A test in virtual time confirmed it.

**How it shows.** An account is untracked, and tracked again while an app blocks in its purge. Its host then deletes it. It reads as `deactivated` for as long as the app blocks, and is purged as `deleted` within a minute after that.

**Cause.** A repo that is tracked again may have moved, so its deletion waits for a second question, on a timer. A repo has one timer row. While its leader has work in hand, that row says only that a successor must look at once.
So none of the repo's timers fires until the work ends.

**Why it is open.** No fix has been tried. It would take a second kind of timer, in every change of a repo's state. The account is hidden meanwhile, and its purge would have to wait for the same app.

**Test.** `virtual.TestAHostsDeletionIsConfirmedWhileAnEarlierPurgeIsStalled`, which is expected to fail.

**Since then** the rules have been replaced. [evidence.md](../evidence.md) has the new ones, and the README what is still open.
