# Tap sent a repo out of order, and deletes a minute late

**Found by** independent, model-run tests (tap-3, 4, 5 and 9, witness-1, K115).

**Cause.** A record's next event waited behind one that might have gone out twice, and the repo's others passed it. A client that outlasted the hold stayed wrong.

**Fix.** Nothing waits. [A mend](../tap-mends.md) follows, under an id of its own, and a late ack calls for one.

**Cost.** After a move, updates, deletes and identity events come twice for a minute or two.

**Tests.** `TestNothingWaitsForASecondCopyAndWhatItMayUndoIsMended`, `TestAMendHasItsOwnIDAndItsReposLatestRevision`, `TestASlowTapClientEndsExactThoughNodesFail`.
