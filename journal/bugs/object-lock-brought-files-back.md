# With Object Lock, a sweep brought deleted files back

**Found by** an independent, model-run test (public-8).

**How it showed.** An erased account's files were present objects again after each sweep.

**Cause.** Versions and delete markers were destroyed in one request. The store kept the versions, and removed the markers.

**Fix.** `Destroy` takes the versions first, and then only the markers of keys that have none left. `OldVersions` yields a key's markers after its versions, also across pages. A refused object no longer ends a deletion. The backups' sweep uses the same code.

**Cost.** One more request for each sweep of a bucket with versions.

**Tests.** `TestALockedVersionStaysBehindItsMark`.
