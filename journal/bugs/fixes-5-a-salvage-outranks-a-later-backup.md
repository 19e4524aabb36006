# A salvage outranks a backup that ends after it

Found by an independent, model-run test of the fixes to backups. The release has it too.

- **How it showed:** the folder restored a dead disk's 20 accounts, although a backup of 60 had said "Saved" later.
- **Cause:** a backup is named after its start, and a salvage after its end.
- **Fix:** a backup that finds a salvage above it writes its manifest again, above that. A salvage takes in every backup that has ended since it began.
- **Test:** `salvageOvertakesBackup` in `virtual.TestWritersOfOneBucket`.
