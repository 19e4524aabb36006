# A mirror of chosen repos dropped an `untrack` of a DID that it did not hold yet

**Found by** the independent test of the operator's tools.

**How it showed.** `untrack` succeeded, and `exclusions export` lacked the DID. It was mirrored as soon as the `--dids` file was read that far, named it at a later start, or the mirror was widened.

**Cause.** Such a mirror took the order for one with nothing to do. Only a line of an imported list was recorded, by an order of its own.

**Fix** (`internal/shard/orders.go`). There is one order, and it is always recorded. That holds for Tap's `/repos/remove` too.

**Cost.** One row for each such DID.

**Test.** `engine.TestAnUntrackOfADIDThatIsNotHeldYetKeepsItOut`.
