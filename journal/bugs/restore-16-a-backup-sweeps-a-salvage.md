# A backup sweeps away a salvage's parts

Found by an independent, model-run test of backups.

- **How it showed:** The salvage said "Saved", and could not be restored.
- **Cause:** The sweep took all unnamed parts below its own ID for left over. That holds for one cluster's backups, which run in turn, but not for salvages.
- **Fix:** A salvage's parts say so in their name, and are spared for 48 hours unless an expired manifest names them. The salvage checks its parts before and after its manifest, which also covers a sweep by an older version.
- **Test:** `backupOvertakesSalvage` in `virtual.TestWritersOfOneBucket`.
