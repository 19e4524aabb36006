# Two probes overlooked zones

**Found by** an independent, model-run test of probes and drains (ledger-3 and ledger-4).

**How it showed.** Both nodes of a zone could not dial out of it. They stayed ready, and every read there timed out. And a drain gave no answer while the other node of its zone was down.

**Causes.** A node counted as able to call if any one peer answered. A drain looked for silent nodes among its groups, and not among the nodes that were to take its copies.

**Fix.** A node must reach the controller, or most members. A drain names the silent node that the planner waits for, once that has lasted 5 s.

**Tests.** `cluster.TestNodesThatCanCallOnlyEachOtherAreNotReady` and `TestADrainThatWaitsForTheOtherNodeOfItsZoneSaysSo`.
