# Labels under a former key were dropped (K177)

**Found by** an independent, model-run test of the known bugs. 10 of 20 labels were kept.

**Cause.** Only the present key was tried.

**Fix.** A `did:plc`'s audit log gives the former keys. Each counts for labels dated up to a minute after it was replaced. There is no lower bound, since Ozone signs old labels anew. While the log cannot be fetched, the stream waits at that label.

**Tests.** `TestAFormerKeyCountsUntilItWasReplaced`, `TestFormerLabelKeysLeaveOutAThiefsAndThePresentOne`.
