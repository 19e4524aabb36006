# A node that trust had given up answered reads as it came back (harm-1)

**Found by** an independent, model-run test of the fix for panic-1.

**How it showed.** For about 0.2 s after its return, it served accounts that had been erased or hidden since `trust-disk`.

**Cause.** A read's barrier compared only indexes. The node had applied as many entries as the new leader had committed, but of another history, and the append that shows that came later.

**Fix.** Both kinds of barrier also need an applied entry of the leader's term. A sound replica has one by then, since a leader answers only once it has committed in its term.

**Test.** `cluster.TestANodeWhoseWritesTrustGaveUpIsRefused`, which failed 20 of 20 runs without it.
