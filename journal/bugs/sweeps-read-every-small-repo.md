# The collector read every small repo's records each ten seconds

**Found** in profiles of the main job, where sweeps of the bulk files were 1.4% of the CPU and grew with the repos.

**Cause.** A stream rested between sweeps by the size of its files. Packs under 1 KB lie in the store among the refs, so a sweep reads them too, through the block cache.

**Fix.** Each such value counts as 32 KB of files. **Cost:** in a shard of 25,000 small repos, garbage waits up to 200 s for a sweep, where it waited 10. Erasures make their own sweeps.

**Test.** `TestAStreamWithManySmallValuesIsSweptLessOften`.
