# A former host's commits applied under a retired key, if the export could not be searched

**Found by** the independent test of the identity fixes. The fix for removed operations had caused it. A replica lagged by over five minutes, and the former host went on signing.

**Cause.** A search of the export that failed, or that had no date to go by because an earlier release had written the row, counted as "the operation has been removed".
Our review found a third way: the search asked for the held handle too, which may be from a later operation than the dated one.

**Fix.** A former host is then not heard. The document is overruled, or the order stays open. The search compares only the key and the host.
A mirror of chosen repos gets the missing date from the DID's log at its next sound lookup. Until then a former host is heard only if the held one disowns the account.
My first version had no such exception, and the random test showed removed thefts that never mended.

**Cost.** If the directory's operator removes a move that format 2 took from the export, the repo stays at the removed identity until the DID's next operation.

**Tests.** `actor.TestAnExportThatWasNotSearchedDoesNotClearAFormerHost`, `actor.TestAStaleReplicaAndAFormerHostUndoNoMove`.
