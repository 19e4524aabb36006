# One bad signature stopped a labeler while the directory was down

**Found by** an independent, model-run test of clients (feeds-5). It came with the fix for [former keys](labels-former-key.md).

**Cause.** A label that the present key had not signed needs the former keys. If those could not be fetched, the connection ended, so as not to lose the label, and no new one could begin.

**Fix.** Later labels are passed on, and only the saved place waits before that label. Once the directory answers, the stream is read again from there.

**Test.** `labels.TestALabelThatCannotBeJudgedHoldsUpNoOtherAndIsNotLost`. It replaces the last lines of `TestAFormerKeyCountsUntilItWasReplaced`, which required the error.
