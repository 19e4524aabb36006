# A relay that renumbered past the cursor while the mirror was stopped went unnoticed

**Found by** a review of the known limits.

**How it showed.** The mirror read on from its old `seq` in the new numbering. The commits before it were skipped, and came as repairs after the next regular sweep.

**Cause.** A connection proves continuity by getting the frame at its cursor back. What that frame looked like was kept only in memory, so after a start any frame with that `seq` passed.

**Fix.** The frame's mark, a hash of its account and kind, travels with each batch and is stored beside the shard's cursor. The catch-up connection compares it, and on a difference
orders a sweep and replays the new numbering from its start. A cursor of an older format has no mark until it next moves.

**Cost.** Eight bytes and the source's name once more in each shard's header.

**Test.** `firehose.TestARenumberingPastTheCursorIsNoticedAfterARestart`, and `engine.TestARenumberingWhileTheNodeIsStoppedCostsNoCommit` for the stored mark.
