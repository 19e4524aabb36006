# Status checks that had failed delayed later repairs

**Found by** the independent test of the sync core, in the code. Long after an outage, the second of two repairs waited four minutes.

**Cause.** Failed checks and fetches share one count, and only commits lowered it.

**Fix.** The host's answer, or its listing's, takes back what failed checks have added.

**Cost.** None.

**Test.** `actor.TestChecksThatFailedOnceDelayNoLaterRepair`.
