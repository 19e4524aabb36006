# The advised resync of a damaged repo left an app's counts wrong, with no alert

**Found by** the second independent test of the operator's tools.

**How it showed.** The owner deleted a record that lay in a damaged block. After `resync` the app counted 552 for 548, no alert was raised, and a plain consumer went on.

**Cause.** On the operator's order a repair stored a record that it could not get back as a stub, and called the copy sound. The waiting commits then applied as exact, with no old record. A test asserted the wrong count.

**Fix.** A repair never stores a stub for a record that is kept. The resync then goes the way of every other loss: one difference that is marked as unsure, so that apps are built again and consumers replace the repo or are stopped.

**Cost.** Those commits come as one difference, and the shard's apps are built again.

**Test.** `TestALostRecordStopsItsRepoUntilAResync` in `internal/engine` now demands the true count.
