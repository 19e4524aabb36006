# A stream that had aged out made reads of labels fail for 330 s (feeds-9)

**Found by** an independent, model-run test of the feeds.

**Cause.** The labeler admits to numbers that it does not send, which gets five minutes in case it has only stalled.

**Fix.** If it has said `OutdatedCursor`, has sent no frame, and answers `queryLabels`, it gets the usual 25 s. Reads wait for the whole listing then, so a stall hides nothing.

**Test.** `labels.TestAStreamThatHasAgedOutWhollyIsSoonMadeUpFor`.
