# A slow relay delays the end of another's takedown

**Found by** the first run of `virtual.TestSourceSeeds`, which follows one history with and without a bad source.

**How it showed.** An account stayed hidden while a relay that had never taken it down was asked about it.

**Cause.** The check waited for every relay alike.

**Fix.** One that has no takedown standing gets two seconds, and is asked again later. A load still waits for all, since it would otherwise serve what one has taken down.

**Test.** `virtual.TestSourceSeeds`.
