# One burst of labels stopped all later ones on a low disk

**Found by** an independent, model-run test (stress-5).

**How it showed.** With 8% of the disk free, no label or retraction came after a frame of 2,000 labels.

**Cause.** After a full batch, the labeler's only reader yielded as backfill does, with no end.

**Fix.** It yields for 2 s at most, as listings do. The cost is that a history is still read on a low disk, at 1,000 labels a second.

**Test.** `TestABurstOnALowDiskHoldsUpNoLaterLabelOrRetraction`.
