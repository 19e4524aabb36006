# The eraser's pass skipped a table of one key

**Found by** the review of replication.

**How it showed.** In a test of the store: the blob file that such a table refers to was never replaced, so every wipe ended with "some files could not be written anew", and an erasure never finished.

**Cause.** To have a table compacted, the pass deletes an unused key just after the table's first. With one key, that lies outside the table.

**Fix.** There it deletes the *range keys* from the first key on. The store has none, so no row changes, and the deletion's bounds cover the key.
Two point deletions around the key would not do, since a flush may put them into different tables. It costs nothing.

**Test.** `store.TestAPassRewritesATableOfOneKey`.
