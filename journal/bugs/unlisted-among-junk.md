# Unlisted accounts were never found among junk

**Found by** a review of what the mirror assumes of others, and shown by the reproduction of the known bugs.

**How it showed.** 11 to 17 of 20 silent, unlisted accounts stayed unknown when 5,000 junk DIDs named their host.

**Cause.** By design, the questions stopped for good after 1,024 misses. That bounded what a stranger can make us ask, and broke the promise of a complete copy.

**Fix.** After that the host gets up to 1,024 more a minute, once it has answered the last ones. Each DID is still asked about once.

**Cost.** One request, of the lowest class and within the host's limit, for each junk DID that names a host with a whole listing.

**Test.** `shard.TestAHostIsAskedAboutEveryUnlistedDIDButSlowlyOnceThatIsInVain`.
