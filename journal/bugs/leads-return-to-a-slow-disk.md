# Leads went back to a disk that was still slow

**Found by** the drill's step `slow`, at 3,000 commits a second: three commits took up to 5.4 s.

**How it showed.** The slow node gave up its leads as it should. Four seconds later four shards had no leader, for over 2 s, and then the node led three and was stalled again.

**Cause.** With no leads, its log kept up for a second, which is all that the stall is remembered for. The controller then evened the leads out, four at a time.

**Fix.** The controller gives a node no leads for balance or relief until four times as long as its log was stalled has passed, or 30 s. It still gets those that have to move.

On the same seed the node then got no lead until its disk was fast again, and the longest lag was 2.0 s.

**Cost.** Leads stay uneven for that long after a disk has recovered.

**Since then** the rest has become part of [fitness](../fitness.md), and grows with each relapse.

**Test.** `fitness.TestAFlawThatShowsOnlyUnderWorkBringsLongerAndLongerRests`.
