# A new hub reordered a webhook's events, or starved it

**Found by** an independent, model-run test of clients and connectors (conn-2, conn-3, conn-7).

**How it showed.** Another account's erasure had a delete posted while the app still worked on its create. A run of erasures silenced the webhook for up to 92 s. With a short ack timeout, a backlog drained at one event in 4.5 s.

**Cause.** Requests and the lease belonged to one hub. Each stop hung up on the open requests, which apps finish anyway, and each start waited 3 s for a lease that nobody else could have.

**Fix.** Requests belong to the node and outlast their hub. A new poster asks every node for its open ones, and holds those repos back. A stopping node waits 5 s and then leaves its list with the others. Hubs that follow each other on one node share one wait for the lease, and no event is taken without it.

**Test.** `TestANewHubPostsNothingOfARepoWhileAnOlderRequestForItIsOpen`.

**Not chosen.** Waiting 30 s before each hub posts is simpler, but silences all repos at each erasure.
