# A mirror of chosen accounts was never whole after a recovery

**Found by** a random story, `TestLatestOrderChild`, once lost data had begun to fail reads.

**How it showed.** `cluster recover` said that hosts "could not be listed", although they were up. Reads and backups failed until `--accept-partial`.

**Cause.** Such a mirror asks about each repo where that is cheaper than a listing. The refill took a host that is not listed for one that may hide repos. But no listing adds a repo to this kind of mirror.

**Fix.** The shard asks about each repo of such a host, and waits for those answers alone. The command now says so if nothing can tell the shard what was tracked in the lost time.

**Wrong turn.** The story was first made to give `--accept-partial`, which hid the bug.

**Test.** `virtual.TestRefillsOfChosenRepos`, with and without a backup, with a host that is down, and with a signal collection.
