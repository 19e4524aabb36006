# An erasure's rewrite ran out of room that was about to be free (K135)

**Found by** the list of known bugs. A test had failed by chance, and its disk had been changed to avoid that order.

**How it showed.** On a nearly full disk a rewrite of blob files gave up, and rewrites then rested for a minute.

**Cause.** Pebble begins the next job while the last one's inputs still wait to be deleted.

**Fix.** A compaction that lacks room within 5 s of another's end waits for those deletions before it gives up.

**Cost.** One that cannot fit holds its output for up to 5 s longer. A quota that the file system does not report still stalls compactions.

**Test.** `pebbledb.TestAPassFitsItsStepsToTheDisk`, whose disk now always deletes late.
