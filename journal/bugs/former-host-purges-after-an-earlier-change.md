# A former host purged a live account whose identity had changed just before it moved

**Found by** an independent test of the core. The directory was 10 s behind. A key was rotated, and 30 s later the account moved and its old host deleted its copy.

**Cause.** Any change of the last five minutes was taken for the one that the move's event announced, so nothing held the purge.

**Fix.** A change accounts for an event only if the directory dates it at most 5 s before the event, and no other event is awaited or within 10 s of it. A changed handle is dated by the DID's log.
With no date at all, only a change of host releases the purge.

**Cost.** A read of the log for each announced handle. A deletion just after two changes is purged up to five minutes later, and hidden meanwhile.

**Test.** `actor.TestAnEarlierChangeDoesNotLetAFormerHostPurge`, and as a control `actor.TestAChangeThatHasShownHoldsNoPurge`.

**A side effect.** `apptest`'s directory served no logs, so a deletion after `SetHandle` then hung an app's test. It serves one now: `apptest.TestADeletionAfterSeveralHandlesIsNotHeldBack`.
