# Leads went round a cluster whose cores were full

**Found by** the list of known bugs (K118), and shown by an independent, model-run test of overload.

**How it showed.** At 80% CPU, one node stopped for 8 s. Lag was 16 s and rising 45 s later, after 8 verdicts of unfitness.

**Causes and fixes.**

- A node whose commits were late gave up all its leads, to peers with no room. Nodes now tell each other when their cores are full, from version 6 on. Late commits are no flaw while a node and half its peers are.
- A stopping node gave all its leads to one peer if the other missed a 300 ms survey. It now asks again for 1.5 s, and spreads the leads that the plan leaves over.
- A returning node took leads in the order of the shards. It now takes them from the node with most.

**Tests.** `fitness.TestLateCommitsOnFullCoresAreAFlawOnlyIfMostPeersHaveRoom` and `cluster.TestAReturningNodeTakesLeadsFromTheNodeWithMostFirst`. The second fix has none.

**Still open.** On three nodes of one core at 10,000 commits a second, one run reached 6.5 s, and had 4.5 s half a minute later. Late commits gave no verdict, but slow round trips and late timers gave one each,
and one node again led all 64 shards. `fitness.TestLateTimersOnFullCoresMoveNoLeadsToPeersThatAreFullToo` is expected to fail.
