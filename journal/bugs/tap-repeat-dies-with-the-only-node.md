# Open: Tap makes up for no slow client after the only node restarts

**Found by** an independent, model-run test of the fixes to Tap. Two clients shared a node, which was restarted while one worked on some creates. Their deletes overtook them, and the app kept 12 of 12 deleted posts.

**Cause.** [The copy of what may need a repeat](tap-repeat-dies-with-its-hub.md) is only in the nodes' memory.

**Why it is open.** No code was tried. The events hold records, so on disk erasures and backups would have to find them. Storing only the doubted ids, and holding the saved position before them, could work, but needs a new stored field, and [such a hold has harms of its own](tap-doubt-outlasts-a-short-log.md).

**Test.** `TestASlowTapClientIsMadeUpForAfterTheOnlyNodeRestarts` is expected to fail.
