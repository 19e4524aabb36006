# Two exports share a folder

Found by an independent, model-run test of backups.

- **How it showed:** An interrupted export deleted the files of its rerun, and left `export.json`.
- **Cause:** An export looked once whether the folder was empty, and claimed nothing.
- **Fix:** It writes an empty claim, waits until a listing shows that, and goes on only if nothing else is there. Two that begin together may both be refused. Once the manifest's upload has been tried, the files stay, since it may still arrive.
- **Test:** `cli.TestOnlyOneExportGetsAFolder`, `TestAnExportsManifestNeverArrivesAfterItsFilesAreDeleted`.
