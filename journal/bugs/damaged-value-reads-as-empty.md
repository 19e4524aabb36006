# A row in a damaged blob file read as empty, with no error

**Found by** a test written for `missing-blob-file.md`: all 40 values could be "read" although the file with ten of them was gone. The independent test of the operator's tools found it on the real programs at the same time.

**How it showed.** A record of a kilobyte or more that a commit had written was "not found", since an empty row is a deletion, and
a backup of changes saved an empty pack, called itself checked, and left a hole in every later backup of its chain. Such a chain needs a new whole backup.

**Cause.** Pebble's `Get` drops the error of fetching a value from a blob file. It returns no bytes and no error, and tells only when the result is closed.
`View.get` closed it in a `defer`. Scans use `ValueAndErr`, and the earlier tests of damage all went through scans.

**Fix.** `View.get` closes an empty result first, and returns that error. It costs nothing.

**Tests.** `store.TestABlobFileThatIsMissingAtTheStartIsReported` and `TestABlobFileIsRewrittenUnlessItIsDamaged` count the values that can be read. Both failed with the other fixes alone.
