# Labels under a former key were dropped (K177)

**Found by** an independent, model-run test of the known bugs. 10 of 20 labels were kept.

**Cause.** Only the present key was tried.

**Fix.** A `did:plc`'s audit log gives the former keys. Each counts for labels dated up to a minute after it was replaced. There is no lower bound, since Ozone signs old labels anew. While the log cannot be fetched, the stream waits at that label.

**Tests.** `TestAFormerKeyCountsUntilItWasReplaced`, `TestFormerLabelKeysLeaveOutAThiefsAndThePresentOne`.

**A `did:web` has no such log,** so a label under a replaced key cannot be told from a forged one. It is left out, and reads of labels are marked. Marking at every refusal would mark for good after each ordinary change of key, because the history is then read again and all old labels fail.
So the refused label goes to its shard, which notes it only if it holds none as new. The note is one number in the place, names no account, and so is nothing to hiding or erasure; backups and salvages carry it with the place. A later run that is whole without one clears it.
Tests: `TestLabelsUnderAKeyThatNobodyKnowsMarkAnswers`, `TestAChangeOfKeyThatCostsNoLabelLeavesNoMark`.
