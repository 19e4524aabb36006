# Rankings served an erased account's words (listed-7, L12)

**Found by** an independent, model-run test of the known bugs. A word was served for 7.5 minutes after `erase` had returned.

**Cause.** Rankings were renewed by time alone.

**Fix.** Each notes the shards' counts of erasures before it is made. An erasure is not done until all older rankings have been replaced, and ends their rest. Dropping them at once would leave a large mirror with none for minutes at each erasure. The cost is up to a whole core, not a tenth, while an erasure waits.

**Tests.** `TestAnErasureWaitsForRankingsAndHastensThem`.
