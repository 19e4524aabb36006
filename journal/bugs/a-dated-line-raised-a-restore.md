# One dated line raised a restored cluster (admin-8)

**Found by** an independent, model-run test of the operator's tools. A mirror that had never been raised was restored with a hand-written date in its list. The last release then refused the directory.

**Cause.** `restoreList.left` took any date for proof of a raise.

**Fix.** Proof is a date in the list that the mirror kept itself, or a line that lets somebody in, which only version 6 exports and can carry out. The restore then says that it raises. Other dates are dropped, as an import drops them before the raise.

**Test.** `TestADatedExclusionDoesNotRaiseARestoredCluster`.
