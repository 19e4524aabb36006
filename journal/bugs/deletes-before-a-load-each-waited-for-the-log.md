# Each delete before a first load waited for the log (hot-1)

**Found by** an independent, model-run test. An account that deleted over 50 records a second before its first load was not loaded, and its shard fell 25 s behind.

**Cause.** To see whether a commit's deletes had been told already, the repo read its last entry from the store, and so waited for the previous commit's.

**Fix.** The repo remembers the last such entry that it wrote. That costs 16 bytes for each repo with work in hand.

**Elsewhere.** Large changes had the same mistake (`large-changes-each-waited-for-the-log.md`). By reading, a repo still waits once for each commit that applies while its inbox holds a frame that does not, since each calls for a review.

**Test.** `shard.TestDeletesBeforeAFirstLoadDoNotEachWaitForTheLog` took 18 s without the fix.
