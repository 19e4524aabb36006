# The date that erase gives is 21 days early

Found by an independent, model-run test of backups.

- **How it showed:** An erasure during the first backup was promised to leave the bucket in a day.
- **Cause:** Only parts that a manifest named were dated.
- **Fix:** An unfinished backup counts as the start of a chain, also before its first piece has arrived. While a backup of changes runs, the date may now be up to a week late.
- **Test:** `erasureDuringTheFirstBackup` in `virtual.TestWritersOfOneBucket`.
