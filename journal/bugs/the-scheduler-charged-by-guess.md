# Bulk work took the cores that catching up needed

**Found by** an independent, model-run review of the design.

**How it showed.** With all 8 cores busy, merges of 3 ms a step took 3 cores against a floor of 1, and all 8 on a node that led nothing. Beside pages of 20 ms, commits got 0.43 of the pool, not 0.80.

**Cause.** A step cost 1 ms, and a live task 4 at most. The floors were for four cores or more. Only a leader told the scheduler that commits flow.

**Fix.** Both cost their measured time. The floors are a quarter of the real cores, and follow a quota that changes. Followers tell of commits too. See [the decision](../the-gate-by-measured-time.md).

**Cost.** While live work fills a node, its loads get 1/85 of its cores, and reads a tenth once commits are late.

**Test.** `TestLongStepsGetNoMoreOfTheCoresThanShortOnes`, `TestLongPagesTakeNoMoreOfThePoolThanTheirShare`, `TestTheLimitFollowsAQuotaThatChanges` and `TestANodeThatLeadsNothingLimitsBulkWorkWhileCommitsFlow`.
