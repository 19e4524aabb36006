# A restarted follower waited twenty seconds for each silent node

**Found by** an independent, model-run test (witness-5).

**How it showed.** The view was 68 s old, and unmarked.

**Cause.** After the lease, the command gave the first node 10 s for `/v1/partial` and 10 s for the feed.

**Fix.** If the node whose turn it is has not answered within a second, all the others are asked, and the first to answer is taken. A view that is a minute old says `stale`.

**Cost.** One request for each try, if there are several nodes.

**Tests.** `TestSilentNodesArePassedOverTogether`.
