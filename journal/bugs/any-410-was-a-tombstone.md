# Any 410 with a message purged a living account

**Found by** the independent test that compared the mirror with the directory's own source.

**How it showed.** A gateway before the directory answered 410 with its own JSON message for ten seconds. The account was purged, and never returned.

**Cause.** The resolver took any 410 with a message for a tombstone, although the docs named only the directory's two messages, and a test of ours expected that.
It never returned because no log showed the blank identity that was then held (`removed-operation.md`).

**Fix.** Only `DID not available` is a tombstone, under 404 or 410. An account that was purged so is looked up after the upgrade, and returns once its host bears the document out.

**Cost.** A directory that words its tombstones otherwise is taken to be failing. Its log or its export still shows them.

**Test.** `identity.TestOnlyTheDirectorysOwnWordsAreAVerdict`.
