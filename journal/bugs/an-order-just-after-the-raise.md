# A lifting given just after `raise-version` was lost by a restore

**Found by** CI, in `virtual.TestTheLatestOrderHolds/3`. It then failed in 21 of 200 runs.

**How it showed.** The version was raised, an account was unerased, and the order was confirmed. After a restore the account was erased again.

**Cause.** The raise returned once the node that was asked had heard of it. The account's leader had not, so it followed version 5's rules, where a lifting leaves no row.

**Fix.** The raise returns once every member reports a layout in which the version is active. That covers every rule that depends on the version, and not only orders. 0 of 100 runs fail.

**Wrong guess.** That the backup had caught the erasure halfway, and that its end raced with the merge of the lifting. What gave it away: it was always the first order after the raise that was lost.

**Test.** The same story, which now also requires the new version on every node when the raise returns.
