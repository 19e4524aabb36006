# A previous version that did not answer (counts-6, counts-11)

**Found by** an independent, model-run test of d3119853.

**How it showed.** After leaders with the older program had dropped the new version, the upgraded node answered 503 for its whole rebuild. And with one shard stopped, a node that had not chosen a version yet read from no shard.

**Cause.** A live, newest version was chosen for good, and any other choice asked every shard.

**Fix.** Such a choice is made again each second beside the reads, which do not wait for it. The first read after a quiet spell does, for half a second at most: without that, the case still failed. A choice first asks only the shards that have a leader, and trusts a promotion for the rest.
Forgetting the choice at an `ErrLoading` would cost less, but batches and rankings each return that error their own way.

**Cost.** One call to all shards a second, on a node that is being read and has a `Previous`. Reads still fail for up to a second after the drop.

**Test.** `TestAPreviousVersionAnswersAgainWhenTheNextIsDropped`, `TestAStoppedShardDoesNotKeepReadsFromChoosingAVersion`.
