# Top showed half of a commit (reads-7)

**Found by** an independent, model-run test of reads. With 100,000 counters in a shard, half of the rankings showed a state that never was.

**Cause.** Each page and each sum was read at a moment of its own.

**Fix.** One replica of each shard holds a moment for the whole ranking (`query/rankingview.go`). Summing the leaders again at the end would not do, since a counter that was missed is never summed. It costs a snapshot for as long as a ranking takes, and a ranking begins again if that replica goes. Before version 6 only a node's own replicas are held.

**Tests.** `TestARankingShowsNoHalfOfACommit`.
