# Repos were fetched again and again while a relay was away

**Found by** independent, model-run tests. Where hosts' own streams could not stand in, busy repos were fetched from the second minute of an outage, although the relay then replayed everything.

**Cause.** The relay was awaited for a minute, and after a restart not at all.

**Fix.** It is awaited for six, and so is a gap that a host's own stream shows meanwhile. See [the rule](../waiting-before-a-fetch.md) for the cost.

`TestUpgradeSeeds/63101500` folded commits in 3 of 26 runs, after a silent relay and among restarts. It has not since, in 36. Which of the old holes it met was not traced.

**Tests.** `TestDelaySeeds` 3 and 7, and `TestNoStreamIsAwaitedForEver` for the bound.
