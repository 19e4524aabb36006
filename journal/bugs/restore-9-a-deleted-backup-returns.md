# The schedule puts a deleted backup back

Found by an independent, model-run test of backups.

- **How it showed:** A minute after the operator deleted the newest manifest, it was back, with an erased person in it.
- **Cause:** `begun.json` without a manifest looked like an interrupted backup.
- **Fix:** After the manifest, that note loses its cluster, so that no version goes on with it. The schedule repeats that for a leader that died in between.
- **Test:** `deletedBackupStaysDeleted` in `virtual.TestWritersOfOneBucket`.
