# A bucket with versions keeps erased people

Found by an independent, model-run test of outside services.

- **How it showed:** `erase` said that the account had left the backups, while every object was still stored.
- **Cause:** A delete without a version's ID only hides.
- **Fix:** The sweep destroys the old versions of the parts that it has found unneeded, and `erase` counts old versions as holding the account. Deleting versions inside `Delete` was rejected: a crash between the two steps would leave them for good.
- **Test:** `versionsOutlastTheirObjects` in `virtual.TestWritersOfOneBucket`, and `interop.TestAnErasedAccountLeavesABucketWithVersions` on MinIO.
