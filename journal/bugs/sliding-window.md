# A host with a sliding window kept refusing

**Found by** the independent test of the core: 0.7 to 1.8% refused, against the promised 0.5%. Under the budget's own test, with endless demand, it was 17 to 91%.

**Cause.** The ledger takes `Reset` for the moment at which the whole allowance returns. In a sliding window one request's does. A 429 that says "0 remaining" counted as explained, and taught nothing.

**Fix.** Such refusals in three windows, each within two minutes or three windows of the last, turn the host over to even spacing, which suits any window, and is saved.

**Cost.** 2.5 to 6% of that host's allowance. It stays so if the refusals came from another program at the same address.

**A first fix fell short** with a window of 3 s: up to 1.9% refused, and 78% of the allowance used. Such a window is overrun only when requests bunch, so three in a row were rare,
and a failover forgot the count. Once learnt, the ledger still waited for a renewal that never comes. The count is now saved, and the mirror's own tally takes the ledger's place
unless others spend the host's allowance too.

**Tests.** `budget.TestASlidingWindowIsKeptTo` and `TestAShortSlidingWindowIsKeptTo`.
