# A short limit by address was taken for one count

**Found by** `hosts.TestP6AHostThatCountsByAddressGetsOneLimitInAll`, once, under the race detector on crowded cores. Three nodes sent 300 requests in 3.4 s to a host that allows 100 in 2 s. None was refused.

**Cause.** Each node's window begins with its own first request. If a node starts late, its replies name an end that is a second later. For windows of up to 3 s, the ledger took that for a new window, and the comparison of counts took it for no evidence.
The failed run was not traced. A model in which the nodes start up to 1.5 s apart shows the same in 4 of 300 seeds.

**Fix.** Between nodes, windows of 2 s or more that end a second apart count as open at once, as longer ones did already.

**Cost.** A host with one count, a window of 2 or 3 s, and an end that wobbles, may be taken to count by address. Its requests are then spaced evenly, at 97.5% of its limit.

**Left.** One of 5,000 seeds still overruns, once, and it is not traced. Taking an end that goes back by two seconds as proof did not help. Windows of 1 s are unchanged.

**Test.** `budget.TestAShortLimitByAddressHoldsWhenTheNodesStartApart`.
