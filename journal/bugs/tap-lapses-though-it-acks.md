# Tap's consumer lapsed though its client acked everything

**Found by** the drill, and an independent, model-run test (tap-6).

**Cause.** A hold kept the saved position, and so did a handle without a verdict. Each move began both waits anew.

**Fix.** Doubts are stored, from version 8. A handle's wait counts from its entry in the log.

**Cost.** After a move, an old change of handle may be told as `handle.invalid` after 2 s, before its verdict.

**Tests.** `TestMovesHoldNoSavedPositionBackAndMendsDoNotPileUp`, `TestMovesDoNotProlongAHandlesHoldOnTheLog`.
