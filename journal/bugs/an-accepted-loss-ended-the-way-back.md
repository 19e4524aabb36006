# Before the raise, an accepted loss ended the way back (rescue-1)

**Found by** an independent, model-run test of the upgrade. After `--accept-partial`, or a restore of a salvage, the last release took `cluster.json` for damaged, and emptied its directory or exited.

**Cause.** The release sums the fields that it knows. Our sum left out `Witness`, but not `Accepted` or `Present`, which came later.

**Fix.** Until the raise it leaves out all three. The test sets every field of a layout, so it will catch the next one.

**Left.** The release marks no answers, so a rollback can forget that a loss was accepted.

**Test.** `cluster.TestBeforeTheRaiseTheNodeFileSumsOnlyWhatTheReleaseKnows`.
