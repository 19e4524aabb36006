# The second of two announced changes was missed, and a retired key's commit applied

**Found by** an independent test of the core. In a mirror of chosen repos, with documents 10 s behind, the handle changed, and the key 8 s later.

**Cause.** A lookup that showed any change ended the wait for all that had been announced. The first change need not even have had an event, and an export that lags has the same flaw.

**Fix.** A change that shows no longer ends the five minutes in which a commit needs a fresh lookup. Only an export that has passed the event does.
After two announcements, and with no export, the planned lookups and the hold on a purge go on too.

**Cost.** A lookup before a commit, at most every 2 s, for up to five minutes after each `#identity` event. If the directory is down then, that repo's commits wait until it is back.

**Test.** `actor.TestAnEarlierChangeDoesNotAccountForAnAnnouncement`.
