# A whole export fails if it may not delete

Found by an independent, model-run test of the operator's tools. The fix of restore-4 caused it.

- **How it showed:** every file was written, and the command ended with status 1.
- **Cause:** it could not delete its claim.
- **Fix:** beside a whole export the empty claim does no harm, so that error is dropped.
- **Test:** `cli.TestAnExportsManifestNeverArrivesAfterItsFilesAreDeleted`.
