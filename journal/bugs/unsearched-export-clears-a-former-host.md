# A former host's commits applied under a retired key, if the export could not be searched

**Found by** the independent test of the identity fixes. The fix for removed operations had caused it. A replica lagged by over five minutes, and the former host went on signing.

**Cause.** A search of the export that failed, or that had no date to go by because format 2 had written the row, counted as "the operation has been removed".

**Fix.** A former host is then not heard. The document is overruled, or the order stays open. A mirror of chosen repos gets the missing date from the DID's log at its next lookup, and is exposed until then.

**Cost.** If the directory's operator removes a move that format 2 had seen, the repo stays at the removed identity until the DID's next operation.

**Test.** `actor.TestAnExportThatWasNotSearchedDoesNotClearAFormerHost`.
