# Counts lagged an order with no mark

**Found by** independent, model-run tests (witness-2; counts-5, 7 and 10).

**How it showed.** After `hide`, `untrack` or `erase` had returned, counts still had the account, and after `unhide` they lacked it, for up to seconds and with no mark. After `unhide` of a host, the first count had 130 of 3,000 followers. While an app kept failing on a returning account, `parked` was lifted during each try.

**Cause.** An order returns once the status is saved. The withdrawal, replay or purge is a later change, and no shard counted those that it owed.

**Fix.** The shard's header counts them, and a read takes the count from its own snapshot: `accounts`, or `parked` during a retry. It needs cluster version 8. See [the design](../owed-marks.md), which also has the cost.

**Test.** `TestMarksFollowOrdersAndSettings` in internal/virtual: `countsDuringOrders`, `countsDuringRetries` and `orderFromBeforeTheRaise`.
