# A restored chain could hold an erased account's app rows under a report of "Erased"

**Found by** a lead of the independent test of the operator's tools, by reading. A package test confirmed it.

**How it showed.** Take a whole backup, erase an account, and take one backup of changes before the wipe and one after it. The restored mirror had the account's app rows on its disk, though no read returned them, until a merge within a week.

**Cause.** The last backup kept its base's layers, which were not merged yet. It also copied the replica's note that the erasure's merge had been made.

**Fix.** No backup has that note. A restored node wipes its disk anyway, and now first looks whether the layers need the merge.

**Cost.** None.

**Test.** `store.TestARestoredShardDoesNotTakeAnErasuresMergeForDone`.
