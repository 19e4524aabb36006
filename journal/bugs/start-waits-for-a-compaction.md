# A start or a stop waits for a compaction

**Found by** the drill's step `clone`: the copy took over after 11 to 15 s, where the docs said 8. With SIGTERM to all five nodes, the last took 12 to over 20 s (K24).

**How it showed.** At a fifth of the load the copy took 13.4 and 13.8 s. It spent 4 s of that opening its data, as did each later start on that disk.

**Cause.** A goroutine dump shows it. Pebble's `Open` begins a compaction if one is due, and waits for it before it looks for obsolete files. The wait for the original is then over 9 s,
since it is made of whole greetings. `Close` waits for a running compaction too. The slow stops were never caught in a dump, so that they had this cause is inferred.

**Fix.** While the store opens or closes, its file system fails a compaction's writes with Pebble's own error for a cancelled one (`store.Brake`). Pebble deletes the partial output, and begins again once the store is open.

**Cost.** A stop throws away the running compactions' work, as a kill does. A compaction that reads much and writes nothing is still waited for, and so is the rewrite of one blob file.

**Test.** `store.TestAStoreOpensAndClosesWithoutWaitingForACompaction`, in virtual time on a disk that takes a second for a write. Without the fix the start takes 38 s, and the stop waits for 18 more writes.

**Wrong guesses.** We first blamed the [empty tables](deleted-replica-floods-the-flush.md); the delay was the same without them.
We then thought that it took a scheduler of our own, since Pebble divides by the limit on compactions, which therefore cannot be zero.
