# A damaged repo's resync passed as exact

**Found by** the reproduction of the known bugs, and the review of the change log.

**How it showed.** A plain consumer got the difference from what could be read of the copy, and so missed deletes. One that was granted the repo just before got the *new* copy under the old revision.

**Cause.** Only a purge's entry was checked for being unsure. And the walk back through a repo's entries passed an unsure one, and then took an older commit as a sign that the copy could be undone.

**Fix.** Every unsure entry with ops stops a plain consumer with `CursorLapsed`. Tap was spared, [at first](tap-and-a-damaged-copy.md). Behind an unsure entry the repo counts as damaged, and is withheld until then.

**Cost.** A consumer without `replace=true` stops when the operator resyncs a damaged repo.

**Tests.** `changelog.TestAConsumerIsStoppedAtOpsThatMayBeWrong` and `TestASnapshotIsNeverMadeFromACopyThatWasFetchedAnew`.
