# A small host's unlisted accounts were never found on some nodes

**Found by** the independent check of the clients' record against every promise.

**How it showed.** With three nodes, one listed account and twelve silent, unlisted ones, eight were still missing after ten minutes. With an empty listing, all twelve were.

**Cause.** A node asked about unlisted DIDs only if it had seen a row of the host's listing and its end. The end reaches every shard, but a row reaches only its own.

**Fix.** The end of a whole listing is enough. Two siblings:
- A host without `listRepos` gave no row to any node. The owner now tells every shard when it gives up the listing of a host that has shown an account. Parked domains and relays have shown none, and are still left alone.
- The search rests for 20 ms a repo, which is hours in a large shard, and each new leader began that rest afresh. The first rest now takes at most half an hour.

**Cost.** One request for each junk DID that names such a host, and one more scan of a large shard's states after each change of its lead.

**Tests.** `shard.TestANodeThatGotNoRowOfAListingAsksAboutUnlistedDIDs`, `shard.TestANewLeaderOfALargeShardSearchesWithoutAWholeRest` and `virtual.TestStories` ("no host lists a silent account ...").
