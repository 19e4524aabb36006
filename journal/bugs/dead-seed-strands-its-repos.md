# A seed that went away stranded the repos that it had offered

**Found by** the independent test of the operator's tools.

**How it showed.** 336 of 1,500 repos were loaded after 11 minutes, while their host was up and idle.

**Cause.** A repo left the seed's queue only after a request of its own had failed, and a server that is down gets one probe in 2 s.

**Fix.** Once a node's requests to the seed have failed for 30 s, its shards send the seed's repos to their hosts, 4,000 a second in the whole cluster.
Moving all at once would let a five-minute restart of the seed turn a day's load into a week's.

**Cost.** Repos that have moved do not go back to the seed.

**Tests.** `shard.TestReposLeaveASeedThatStaysDown` and `hosts.TestASeedCountsAsDownUntilItAnswers`.
