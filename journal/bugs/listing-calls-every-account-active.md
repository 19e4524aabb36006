# A listing that calls every account active hid a silent deactivation for good

**Found by** our own random test of next looks, which had been made to skip such hosts.

**Cause.** A row that matched the held state stood in for any question to the host. If the stream lost the event, nothing ever asked.

**Fix.** A listing with no inactive row proves nothing about status. After one, at most every four minutes, the host is asked about a part of its loaded repos, in turn.
A part is 64 repos, or as many as take 2.5% of the allowance. A host that has shown one inactive account is not asked.

**What is left.** A larger host takes one round for each part, so over ten minutes. With 1,000 repos and 10 requests a second that is 16 rounds, up to about two hours.
Only a question for each account can tell, and a greater share would fall on every honest host that happens to have no inactive account.
For the test's host that share is a fifth of the allowance, and each round would stand 100 s ahead of its repairs. Not tried: a greater share only for a host whose own answer has contradicted its listing.
That would still miss such a host's first inactive account.

**Cost.** Those requests.

**Tests.** `virtual.TestASilentChangeIsFoundOnAHostThatListsEveryAccountAsActive`, `sweep.TestAHostThatListsEveryAccountAsActiveIsAskedAboutEachInTurn`. `virtual.TestLookSeeds` no longer skips such hosts.
`sweep.TestALargeHostThatListsEveryAccountAsActiveIsAskedAboutEachWithinACycle` is expected to fail.
