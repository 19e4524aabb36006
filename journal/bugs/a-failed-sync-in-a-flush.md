# A failed sync in a flush did not stop the process (bulk-4)

**Found by** an independent, model-run test of the bulk files.

**How it showed.** The node spun a core, never flushed again, and raised no alert.

**Cause.** The error went to Pebble, which tries a flush again for ever.

**Fix.** It stops the process, as every other failed sync does.

**Test.** `pebbledb.TestAFlushWhoseBulkFilesCannotBeSyncedStopsTheProcess`.
