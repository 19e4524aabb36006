# A search by date overshot, and a shard skipped frames that it had in hand

**Found by** an independent, model-run review of the seeds that fail now and then.

**How it showed.** `TestOverlapSeeds/2` failed in 1.4% of runs, and refused a whole CI run. Sound commits came in a snapshot, up to 27 s late.

**Cause.** Three mistakes met. A leader whose clock was an hour slow capped a frame's date at its own, so a short replay seemed long and it searched. The relay refused old cursors, and the search gave up within 64 frames of the window's start, at the far end. `Router.Seek` then dropped the word that the result was not whole.

**Fix.** The replay is judged by the frame's own date. The search halves its way to the window's exact start. The shard skips only on a whole result.

Two first thoughts were wrong. Returning the exact start fails on a window that moves, since that cursor is refused a moment later; the search now checks it once more, and leaves 64 frames of room if it has moved. And refusing every result that is not whole would replay days of a relay that merely lags; so one old frame at a relay's head no longer ends the search.

**Test.** `firehose.TestSeekSkipsNothingNearTheStartOfAWindowThatRefusesOlderCursors`, `TestSeekStaysAheadOfAWindowThatMovesOn` and `shard.TestAReplaySkipsOnlyFramesThatTheShardHasHad`. `TestSeekFindsADateInFewSamples` no longer allows 64 skipped frames.
