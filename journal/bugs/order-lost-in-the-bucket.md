# A confirmed erasure or hiding was missing after a restore

**Found by** an independent, model-run test of backups (restore-10 and 21), with one slow upload or one empty listing.

**Cause.** The list with the highest number counted. A late upload could get a higher number than a later order's, and an empty listing gave a new list the number 1.

**Fix.** The folder is a set of objects that are all merged by their orders' places. Names mean nothing.

**Test.** `archive.TestAnUploadThatIsLateOrBlindUndoesNoOrder`, `virtual.TestLatestOrderSeeds`.
