# A short limit by address was taken for one count

**Found by** `hosts.TestP6AHostThatCountsByAddressGetsOneLimitInAll`, once, under the race detector on crowded cores. Three nodes sent 300 requests in 3.4 s to a host that allows 100 in 2 s. None was refused.

**Cause.** Each node's window begins with its own first request. If a node starts late, its replies name an end that is a second later. For windows of up to 3 s, the ledger took that for a new window, and the comparison of counts took it for no evidence.
The failed run was not traced. Starting the nodes apart shows the same.

**Fix.** Between nodes, windows of 2 s or more that end a second apart count as open at once, as longer ones did already.
A reply is also compared with the latest from before its request was granted. In a burst all others overlap it, and prove nothing.

| Overruns, with the nodes starting up to 1.5 s apart | The model | The real test |
|---|---|---|
| Before | 4 of 300 | 5 of 120 |
| With the first step | 1 of 5,000 | 1 of 480 |
| With both | 0 of 10,000 | 0 of 480 |

**Cost.** A host with one count, a window of 2 or 3 s, and an end that wobbles, may be taken to count by address. Its requests are then spaced evenly, at 97.5% of its limit.

**Left.** In windows of 1 s, an end that is a second later still passes for a new window. Taking an end that goes back by two seconds as proof was tried, and gained nothing.

**Test.** `budget.TestAShortLimitByAddressHoldsWhenTheNodesStartApart`.
