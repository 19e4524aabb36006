# A row in a damaged blob file read as empty, with no error

**Found by** a test written for `missing-blob-file.md`: all 40 values could be "read" although the file with ten of them was gone.

**How it showed.** Only in that test. By reading, a record of a kilobyte or more that a commit had written was "not found", since an empty row is a deletion, and
a backup of changes could copy an empty pack.

**Cause.** Pebble's `Get` drops the error of fetching a value from a blob file. It returns no bytes and no error, and tells only when the result is closed.
`View.get` closed it in a `defer`. Scans use `ValueAndErr`, and the earlier tests of damage all went through scans.

**Fix.** `View.get` closes an empty result first, and returns that error. It costs nothing.

**Tests.** `store.TestABlobFileThatIsMissingAtTheStartIsReported` and `TestABlobFileIsRewrittenUnlessItIsDamaged` count the values that can be read. Both failed with the other fixes alone.
