# Public reads of healthy shards timed out while another shard had no leader

**Found by** the independent test of this round's fixes. [The strangers' turns](strangers-crowd-the-cores.md) caused it.

**Cause.** A read of a shard without a leader kept its turn for the whole 250 ms, so a core began only 16 such reads a second. The line grew without end, on idle cores, and all public reads stood in it.

**Fix** (`internal/server/turns.go`). A request waits for a turn only while over four goroutines for each core are waiting to run. That covers every reason for which a request may wait, such as news or a silent peer.

**Cost.** The first in line looks at the scheduler each millisecond. While the cores are crowded by other work, stuck reads still slow the line.

**Tests.** `TestStrangersWhoWaitForAShardHoldNobodyUp`, `TestOnlyGoroutinesThatWantACoreCrowdThem`.
