# A few seconds of a fast clock deleted every backup (rescue-2)

**Found by** an independent, model-run test of the operator's tools. The node backed up at once, and deleted all the others, though it had raised `ClockWrong`.

**Cause.** The schedule dated, timed and expired backups by the machine's clock.

**Fix.** It goes by the servers' date when the two differ, and waits for that after a start. If no server gives one, a backup expires no more than it would have on time.

**Test.** `virtual.TestAFastClockExpiresNoBackups`.
