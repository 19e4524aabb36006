# A relay that renumbered past the cursor while the mirror was stopped went unnoticed

**Found by** a review of the known limits.

**How it showed.** The mirror read on from its old `seq` in the new numbering. The commits before it were skipped, and came as repairs after the next regular sweep.

**Cause.** A connection proves continuity by getting the frame at its cursor back. What that frame looked like was kept only in memory, so after a start any frame with that `seq` passed.

**Fix.** The frame's mark, a hash of its account and kind, travels with each batch and is stored beside the shard's cursor. The catch-up connection compares it, and on a difference
orders a sweep and replays the new numbering from its start. A cursor of an older format has no mark until it next moves.

**Two siblings,** from a random run (`TestSeeds`, seed 557), where the relay was silent at a cursor that it had not reached:

- The old cursor counted as proof that the shard had had the new numbering's frames, so the ring dropped them before the shard gave the cursor up. A cursor beyond the ring now releases nothing.
- A cursor that the live connection passed was never compared. It is now, and so is one that the ring has passed within its last 4,096 frames. Further back, the next sweep repairs.

The second was my first guess at the seed's cause. It was a real bug, but not that one.
`firehose.TestAFutureCursorReleasesNoFrameOfTheNewNumbering` and `TestARenumberingIsNoticedWhenTheLiveStreamPassesTheCursor` show them.

**Cost.** 64 KiB for each source. Eight bytes and the source's name once more in each shard's header.

**Test.** `firehose.TestARenumberingPastTheCursorIsNoticedAfterARestart`, and `engine.TestARenumberingWhileTheNodeIsStoppedCostsNoCommit` for the stored mark.
