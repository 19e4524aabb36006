# Before the raise, a restart opened reads of labels early (mends-6)

**Found by** an independent, model-run test of the fixes: 1 label of 40, with status 200.

**Cause.** A place cannot say before version 6 that the stream had lost its start, so a new follower did not wait for the listing.

**Fix.** A follower that takes over such an unfinished history reads it from the start, and so hears `OutdatedCursor` itself. A follower that has once ended a pass now also takes over a later cut; it took every one for its own echo.

**Not chosen.** To assume a cut would hold a sound stream up for an hour for each million labels, or for good if the listing fails.

**Cost.** Until the raise, a first reading begins again when its follower moves.

**Test.** `labels.TestARestartBeforeTheRaiseDoesNotForgetThatAStreamLacksItsStart`.
