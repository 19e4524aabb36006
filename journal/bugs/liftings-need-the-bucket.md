# `track`, `unhide` and `unerase` did nothing while the bucket was down

**Found by** reading, and listed as K129.

**Cause.** A new leader could not tell a lost order in the bucket from a lifted one, so it had to read the bucket first.

**Fix.** A lifting has a place, and takes effect at once. It gives `NotBackedUp` until the bucket has it, as any order does. In a mirror of the whole network, a `track` that lifts nothing does not wait for the bucket.

**Test.** `ordersWhileTheStoreIsDown` in `virtual.TestTheLatestOrderHolds`.
