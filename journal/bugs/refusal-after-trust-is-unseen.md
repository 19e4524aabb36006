# A refusal after `trust-disk` came late, and was not listed

**Found by** an independent test of [the fix for acks](ack-from-lost-writes.md), which caused it. A consumer without a cursor whose connection lasted ran on, and got `Restored` at its next one. `consumers` listed it as following, and no alert was raised.

**Cause.** Only connections from after the trust were stopped. And `AckInDoubt` is set for every consumer until it shows a cursor, so listing that would accuse those that are only absent.

**Fix** (`internal/changelog/gap.go`). An older connection that began without a cursor ends with `Unavailable`. Its client may have a cursor by then, and goes on; otherwise it is refused at once.
The refusal itself is stored, also that of a cursor from the lost writes, and is listed and alerted like one after a restore. An opening that succeeds clears it, as does `resume`.

**Cost.** Such connections are made once more after `trust-disk`. A consumer that is absent is not listed until it comes.

**Tests.** `TestAConnectionWithoutACursorEndsWhenADiskIsTrusted` and `TestAConsumerWhoseReadingIsRefusedAfterATrustIsListedAsRestored`.
