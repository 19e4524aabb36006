# A deleted account stays if its event is lost and its host is unclear (K143, K172, K173)

**Found by** reading.

**How it showed.** At a host with no list that answers 500 or 404, it was served for good. With a DID that names no host, it was hidden and never purged.

**Cause.** A relay's list and answers were read only for takedowns, and a DID without a host had no limit of patience.

**Fix.** A relay's `deleted` is now a witness, and has the host asked. It hides nothing, since a relay can be behind for good. A purged account that a relay lists as active is asked after, since such a host would not show its return. A DID that has named no host for 14 days counts as deleted.

**Test.** `virtual.TestARelaysWordCountsInItsOrder`. `actor.TestAnAccountWhoseDIDNamesNoHostIsPurgedAfterTwoWeeks`.
