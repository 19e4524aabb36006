# An account that was not loaded read as active

**Found by** an independent, model-run test of clients' requests (record-5).

**How it showed.** After `untrack` and `track`, `getRepoStatus` called a deactivated account active, at a purged revision.

**Cause.** The route did not ask whether the repo is loaded. No status at all counts as active.

**Fix.** It gives `RepoNotFound`, as the manual says.

**Tests.** `virtual.TestUnloadedIsNotActiveSeeds`.
