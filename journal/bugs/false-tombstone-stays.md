# A tombstone that only a document had shown stayed in force

**Found by** the actor's rig, once it modelled a busy directory. The fix for [undated moves](undated-move-lets-the-former-host-back.md) had caused it.

**How it showed.** A document called a living DID dead for a moment, and its log did not. The account was purged, and stayed so until the DID's next operation.

**Cause.** The export has to show that the tombstone is not there, or a lagging replica could bring back an account that is really dead. But it was searched from the date of the DID's previous operation, which may be years back.

**Fix.** Such a tombstone has a date after all, within bounds: it was made before the lookup that showed it, and at most a poll and a document's lag earlier. Those ten minutes of the export were read.
If they lack it, and the host still serves the account with the document's key, the account is loaded again.

**Cost.** A page or a few of the export for each lookup of such a repo. A real tombstone can be missed if it is older than that when first seen, and the log read with it still lacks it.
A replica that is so far behind then brings the account back, if its host still serves it, until the next lookup at a current one.

**Since then** [a wider search](undated-move-stays.md) has replaced this one, and serves for moves too.

**Tests.** `actor.TestATombstoneThatNoLogHasIsUndoneAtABusyDirectory` and its neighbour, `identity.TestATombstoneWithoutADateIsSearchedForPageByPage`, and `virtual.TestStories`: "a busy directory takes a tombstone back".
