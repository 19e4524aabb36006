# A salvage was filled with hidden repos that had changed (retest-2)

**Found by** an independent, model-run test of the fixes. After `unhide`, with the host down, deactivated accounts and deleted posts were served.

**Cause.** [The fill](a-filled-salvage-served-what-had-gone.md) takes the change log's silence to mean that a repo has not changed. But the log says nothing of a repo while the operator hides it.

**Fix.** Such a repo is not filled. It waits for its host.

**Cost.** If that host never returns, the repo is only in the backup.

**Test.** `blocked` and `host blocked` in `engine.TestABackupFillsOnlyTheReposThatHaveNotChangedSince`. They had demanded the fill.
