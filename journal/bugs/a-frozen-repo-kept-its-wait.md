# A repo that an earlier release froze kept its wait of hours (operator-5)

**Found by** an independent, model-run test. A repo that 886c3343 had frozen for a large record was still behind ten minutes after the upgrade and the raise.

**Cause.** That release took the failure for a lasting one, and nothing shortened the stored wait.

**Fix.** A lead that begins before version 7 caps the wait of each repo that is behind or failing at four minutes. Every upgrade begins such a lead, so it needs no mark.

**Cost.** Until the raise, a change of leader costs one more fetch of each hopeless repo. A lead that ends within that short pass, just at the raise, leaves the rest their waits.

**Test.** `shard.TestAWaitOfHoursFromAnEarlierReleaseIsCutShort`.
