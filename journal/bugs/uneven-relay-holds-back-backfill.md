# An uneven second relay holds back all backfill (core-2)

**Found by** an independent, model-run test of the core.

**How it showed.** About 400 of 2,000 repos were loaded in the time that all should take.

**Cause.** Work yielded to the latest source, although nobody waited for its commits.

**Fix.** Only a commit's first arrival counts. To take the least late source instead would have ignored a late one that carries other accounts.

**Test.** `virtual.TestARelaysWordCountsInItsOrder`.
