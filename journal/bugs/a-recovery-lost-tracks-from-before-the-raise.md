# A recovery lost the accounts that were tracked before the raise (mends-4)

**Found by** an independent, model-run test of the fixes. A recovered mirror of chosen accounts counted 27 to 31 likes of 40, with no mark.

**Cause.** Lists and the schedule's folder carry the rows of orders, and a track before version 6 left none. Nor did a narrowing, for the repos that it keeps.

**Fix.** After the raise or a narrowing, each shard gives those repos an `added` row, uploads those, and notes that in its header. An export waits for that. The row has the earliest place, so a shard that has gone back cannot undo an `untrack` with it.

**Cost.** One scan of a chosen mirror's states, and a row and a line of the export for each repo.

**Left.** Above two million repos no rows are written, since a recovery takes no such list. An account that was untracked in the backup and tracked again before the raise stays out: both orders have the earliest place.

**Test.** `virtual.TestARecoveryKeepsTracksFromBeforeTheRaise`.
