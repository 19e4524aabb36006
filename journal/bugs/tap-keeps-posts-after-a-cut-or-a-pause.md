# Tap's app kept deleted posts after a node was cut off or paused

**Found by** an independent, model-run test (clients-1 and 2). Creates arrived a minute after their deletes.

**Cause.** The kernel went on sending what a node had written, and a node that woke wrote what it had checked before its pause. The hold reckoned with 3 s.

**Fix.** Connections end with a reset. The lease is checked at each write, and renewed by the clock. A node reports each copy that may have arrived late, and the shard [mends](../tap-mends.md) it.

**Cost.** A webhook sees a reset where it saw an orderly close.

**Tests.** `TestAConnectionReportsWhatMayHaveBeenAppliedLate`, `TestAPosterThatWakesReportsWhatItHasPosted`, `TestNoRequestIsWrittenOnceTheLeaseHasEnded`, `TestTheAppEndsExactAndGetsEachRepoInOrder`.
