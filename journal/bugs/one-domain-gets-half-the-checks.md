# Handles under one domain got 50 checks a second, not 100

**Found by** an independent, model-run test of the clients and connectors (t-clients-3). Most real handles are under one domain.

**Cause.** Each domain had half of the rate, even if no other wanted any.

**Fix.** A domain may pass its half while more than half of the node's burst is unused. A flood still leaves the others 100 checks at once, and 50 a second.

**Tests.** `TestOneDomainMayHaveTheWholeRateWhileNoOtherNeedsIt`. `TestAFloodOfNamesStaysWithinTheBudget` demanded the old half; it now demands that 99 other domains are answered after the flood, where it asked for one.
