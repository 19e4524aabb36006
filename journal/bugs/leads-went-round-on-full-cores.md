# Leads went round a cluster whose cores were full

**Found by** the list of known bugs (K118), and shown by an independent, model-run test of overload.

**How it showed.** At 80% CPU, one node stopped for 8 s. Lag was 16 s and rising 45 s later, after 8 verdicts of unfitness.

**Causes and fixes.**

- A node whose commits were late gave up all its leads, to peers with no room. Nodes now tell each other when their cores are full, from version 6 on. Late commits are no flaw while a node and half its peers are.
- A stopping node gave all its leads to one peer if the other missed a 300 ms survey. It now asks again for 1.5 s, and spreads the leads that the plan leaves over.
- A returning node took leads in the order of the shards. It now takes them from the node with most.

**Tests.** `fitness.TestLateCommitsOnFullCoresAreAFlawOnlyIfMostPeersHaveRoom` and `cluster.TestAReturningNodeTakesLeadsFromTheNodeWithMostFirst`. The second fix has none.

## The other flaws

With late commits excused, full cores gave verdicts of every other kind: slow round trips, late timers, a slow disk that was in memory. Each put a third of the cores out of use for 20 s.

**A wrong guess.** That only timers and messages need wider margins. The next run found a node that "cannot reach the directory", as its dial had waited for CPU.

**Fix.** While a node and half its peers are full, every flaw needs a second more, and must last 3 s. That outlasts a second check of a server.

**Cost.** On such a cluster a real flaw moves leads up to 4 s later, and a mild one does not.

**Tests.** `fitness.TestLateTimersOnFullCoresMoveNoLeadsToPeersThatAreFullToo` and `TestOnFullCoresOnlyAFlawThatLastsMovesLeads`.

Three nodes of one core, at 12,000 commits a second, which fills 90 to 100% of each before the restart:

| Rule | Runs with a verdict | Longest lag |
|---|---|---|
| Before | 2 of 2 | 22 and 17 s |
| Timers and messages | 1 of 2 | 20 and 3 s |
| Every flaw | 0 of 3 | 23, 13 and 13 s |

**Still open.** The leads now stay even, but cores that are so full have nothing to catch up with. The lag was level 45 s later. At 10,000 a second it stayed within 3 s, even before this fix.
