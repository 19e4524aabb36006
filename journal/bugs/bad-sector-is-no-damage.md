# Read errors were not taken for damage

**Found by** the independent test of the operator's tools.

**How it showed.** With `EIO` from one blob file on a leader, 0 of 20 commits applied in a minute and reads on that node got 503, although two sound copies existed. The node kept its lead.

**Cause.** Only a failed checksum and a missing file counted as damage. A bad sector shows as neither, so the repo was parked and tried again on the same disk.

**Fix.** The store's file system turns `EIO` from a table or a blob file into the same error, and reports the file. The usual check and rebuild follow.

**Cost.** A passing `EIO` causes a check of the shards that the file may hold. Nothing is discarded unless that check fails too.

**Test.** `store.TestABadSectorIsDamage`.
