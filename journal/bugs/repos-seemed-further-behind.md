# Status overstated how far repos were behind

**Found by** fresh seeds of `TestOverdueSeeds`.

**How it showed.** Seed 63100501 called five repos a minute behind after 20 s. Seed 63200501 said 206 or 266 s for 90, after a restart.

**Cause.** There were two. The start of a loss is guessed from the last commit that any of its repos got, and five repos that had been idle for a year put it a year back. And a node whose clock was two minutes fast dated a waiting commit before any server had given it the date; a wait's start only ever moves back, so that stuck.

**Fix.** A last commit that is older than a sweep's ten minutes dates no loss. No revision is given a date while the first witness is awaited.

**Test.** `staleness.TestANewLossAmongIdleReposIsNotTakenForAnOldOne` and `shard.TestAFastClockAgesNoCommitBeforeAServerHasGivenTheDate`. The seeds failed 4 of 6 runs each before, and none after.
