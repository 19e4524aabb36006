# A restored salvage of chosen accounts called itself whole without them (mends-7)

**Found by** an independent, model-run test of the fixes: 29 likes of 40, with `loss` for 0.2 s.

**Cause.** The empty shard knew no repo, so its refill found nothing owed.

**Fix.** The other shards are the evidence. While one of them has a track from before the restore, and the short shard has none, its refill does not end. A list gives it such tracks, and a repeat of all tracks dates the others' anew. Accounts of `--dids` do not count.

**Not chosen.** To end the mark at the shard's first `track` would let an app's routine one end it. A command to end it would be one more thing to know.

**Left.** There is no such evidence before version 6, or if every tracked account was in the lost shards.

**Test.** `virtual.TestASalvageWithoutItsTracksIsNotWhole`.
