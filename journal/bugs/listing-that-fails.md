# A host whose listing failed was never compared

**Found by** the independent test of the sync core (a listing that answers 500; a quiet host without `listRepos`), and the reproduction of the known bugs (a host of over 1,000 repos that loses the method).

**How it showed.** A lost commit and a lost deletion stayed unnoticed for good, while the repos read `synchronized`. On a quiet host that had never
been listed, the checks thinned out towards one a day.

**Cause.** Asking about each repo was the fallback for two named failures, on small hosts only. A failing first page counted as an outage, and all of a
small host is on its first page. The waits between attempts took "never listed" to mean "parked domain", though the mirror held the host's repos.

**Fix.** One rule in `sweep/polls.go`: however a listing fails, the host is asked about its loaded repos after four minutes without progress. A host's
owner is told when one of its repos is loaded, and saves that. Such a pass is marked as partial, so the repos are only asked about; being left out of it is no evidence against an account.

**Options that lost.** Dropping the cap of 1,000, as first tried. Those checks queue with repairs, so one bad minute of a proxy before the big host would have put 28M of them,
6.5 days' worth, in front of every repair. A class of their own would need the stored queues rewritten. So a large host is asked about one part
in each round, a minute of its allowance, and a row of a later listing cancels the question.

**Cost.** Up to a quarter of the allowance of a host that cannot be listed. Beyond 1,000 repos and a minute's allowance, a round of all parts takes over ten minutes.

**Tests.** `sweep.TestEveryRepoIsLookedAtHoweverItsHostsListingFails` (six failures, four hours each, with failovers) and `TestALargeHostThatLosesItsListingIsAskedAboutAPartAtATime`.
