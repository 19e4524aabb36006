# Held backfill stopped the export and the sweeps

**Found by** the independent test of the sync core.

**How it showed.** With a disk low enough to hold backfill, one new DID stopped the reading of the export, and a key retired two minutes later still signed.
One sign-up on each of 16 hosts stopped all listings. The status showed nothing.

**Cause.** A page that changed only repos which are not loaded waited as backfill, without limit. Pages are dealt in order, so all later news waited behind it,
and each waiting page kept one of the node's 16 delivery slots. The first reading of the export had a second such wait.

**Fix.** Such a page gives way for 2 ms a row, counted over the cluster, and for 2 s at most. Dropping the wait would have let a first listing or the first reading
compete freely with live commits. The old entries of a long log are what could fill a disk, so their reading stops at the source while its shard is strained, and the log's end is followed meanwhile.

**Cost.** States of new repos, some 200 bytes each, are written while a disk is low. If the low disk has no replica of the reading shard, the old entries come too, at up to 8,000 a second.

**Tests.** `shard.TestHeldBackfillStopsNoPageOfTheExportOrOfAListing`, `identity.TestWhileOlderEntriesAreHeldNewOnesStillCome`.
