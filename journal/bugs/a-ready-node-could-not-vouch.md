# A ready node could not yet vouch for its peer

**Found by** an independent, model-run review of the seeds that fail now and then.

**How it showed.** `cluster.TestARestartJustAfterAnotherNodesLossNeedsNoOperator` failed in 1.5% of runs: all shards waited for `trust-disk`.

**Cause.** With one node of three down, B restarts and A vouches for it. A introduced itself to B's new run only at its next tick. Killed before that, it came back to a B that had never met it.

**Fix.** A node introduces itself as soon as it meets a peer's new run, ahead of its verdict. It also does so when its own claim is granted, which had the same gap. Both messages are those that the next tick would send, so the rule of seals is unchanged, and only its timing differs.

**Test.** `replica.TestANodeThatTakesPartCanVouchAtOnce`, which failed 5 of 5 runs before.
