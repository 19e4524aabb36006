# A busy repo could wait out a backlog twice

**Found by** an independent, model-run review, with a test of the pool alone. No real program has shown it.

**How it showed.** A task that was dated now waited 2 s behind frames that were 2 s old.

**Cause.** A call on a repo's queue, such as a repair's, was dated now. If the repo was in mid-turn, its queue went back to the pool under that date, with the frames behind it.

**Fix.** A call is dated before all frames. Each has a caller who waits, so there are few. It costs nothing.

**Test.** `TestACallInMidTurnDoesNotPutItsRepoBehindTheBacklog`.
