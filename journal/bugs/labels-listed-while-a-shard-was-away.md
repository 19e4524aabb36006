# Listed labels were dropped while a shard had no leader (audit-2)

**Found by** an independent, model-run test of the promises: 5,910 of 6,000 labels, with status 200, after one restart.

**Cause.** A listed label has no number, so the shard's next batch still followed its place, and the pass had moved on.

**Fix.** The pass moves on only once every shard of a page has taken it. So it waits for a shard that is away, while the stream goes on.

**Test.** `virtual.TestAShardThatIsAwayMissesNoListedLabels`.
