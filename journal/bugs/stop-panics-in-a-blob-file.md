# A stop could panic in a compaction's blob file

**Found by** reading Pebble for [the next fix](compaction-fills-the-disk.md), and shown by a test. [A fix of this round](start-waits-for-a-compaction.md) caused it.

**How it showed.** A compaction that was called off in the last 256 KB of a blob file ended the process with a nil pointer. Called off earlier, it left the file on the disk until the next start.

**Cause.** If Pebble 2.1 cannot finish a blob file it aborts it, which closes the file a second time. It forgets a file whose write has failed.

**Fix.** The brake sits above the store's buffer, and fails a blob file only in a write that is larger than Pebble's own buffer, which its last never is. It deletes that file itself. Rewrites of blob files are now called off too.

**Cost.** None.

**Test.** `store.TestACompactionThatIsCalledOffInABlobFileLeavesNothing`.
