# A recovery after a restore left a consumer wrong for good

**Found by** the independent tests of the feed and of backups, and the reproduction of the known bugs. With `replace=true`, a consumer kept showing an account that the backup
had as hidden and unloaded, a `did:web` that was newer than the backup, or a repo that had been tracked after it. An account that was deleted and back unchanged stayed deleted.
A second restore of one backup stopped the sink.

**Cause.** The recovery guessed from 32 bits and two times in the cursor which repos might differ, and visited only repos with load numbers. It took a cursor only from the backup's own cluster.

**Fix.** Every repo is replaced. A first pass after a restore gives a load number to each account that was seen inactive and never loaded. A consumer that may hold a DID
which the backup does not name is refused, and the ready sink then empties its tables. A consumer that recovered by the old rule has every repo replaced once.
[The design](../exact-after-a-restore.md) has the options.

**Cost.** A restore costs each consumer a whole load. On the whole network a program with `replace=true` must now empty itself, and the sink's tables are incomplete until they are loaded again.

**Tests.** `changelog.TestAfterRestoresAConsumerEndsExactOrIsRefused` and the tests beside it, `TestARecoveryVisitsAnAccountThatTheBackupHadNotLoaded`, and
`interop.TestSinkStartsAgainIfItMayHoldAnAccountThatTheRestoredMirrorLacks`. The random test used to make every lost repo change again, which hid all of this.
