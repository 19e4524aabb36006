# A relay's stale answer undoes its lifting for five minutes (ledger-2)

**Found by** an independent, model-run test of the core.

**How it showed.** The relay's answers were a second behind its stream, and the account stayed hidden for 290 s.

**Cause.** The stale answer made the takedown stand again, and the time of the first event then made every true answer doubtful.

**Fix.** A lifting event ends that doubt. An answer that contradicts a lifting still hides, but is asked for again with backoff for four minutes.

**Test.** `virtual.TestARelaysWordCountsInItsOrder`.
