# A stranger could fill the table of hosts

**Found by** a review of what the mirror assumes of others, and shown by the reproduction of the known bugs.

**How it showed.** 9,400 DIDs named empty hosts that hash to one shard. A true host of that shard was then never listed, and a lost commit stayed lost.

**Cause.** The table took hosts in order of arrival, and forgot none.

**Fix.** A host that a relay lists, or that has a loaded repo, is always taken, and does not count against the limit: the first is the operator's choice of whom to trust, and the second costs
less than its repo does. Any other is taken too, in place of one that has shown no repo, or else of another such host, picked by chance. A true host needs its place only for one page:
its repo is then fetched, which brings it back for good. Hosts that lost their place are announced again by the search for unlisted accounts. Their budgets are kept for 15 minutes.

**Wrong guesses.** The first fix replaced only hosts that had shown no repo. Hosts that listed invented repos, or never ended their listing, kept a true one out, and so did a table full of vouched hosts.
It also kept every replaced host's budget in memory for good.

**What the mirror cannot know.** Until it has loaded a repo, a true host looks like the rest. A stranger who names several times as many hosts as the table holds can therefore delay its turn,
by five minutes or more for each draw that it loses. He cannot keep it out.

**Tests.** `hosts.TestAFullTableStillTakesHostsThatMatter`, the three in `hosts/crowded_test.go`, and `permit.TestAHostIsForgottenOnceItIsNoLongerListed`.
