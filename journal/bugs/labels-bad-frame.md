# One bad frame stopped a labeler for good (reads-6, L7)

**Found by** an independent, model-run test of reads. The mirror reconnected to the same frame for ever.

**Cause.** A malformed or long frame ended the connection before the cursor had moved. `OutdatedCursor` was only logged.

**Fix.** The frame is passed over, and `labels/compare.go` takes what the stream lacks from `queryLabels`.

**Tests.** `TestLabelsThatTheStreamLacksComeFromTheListing`, `TestAHistoryThatEndsInAFrameWithNoNumberIsLoaded`, `TestAStreamThatLacksItsStartIsLoadedOnlyWithTheListing`.
