# A host's fast clock kept a deleted account served (verify-1)

**Found by** an independent, model-run test of the fix that dates a return by the host's own stream, which caused it.

**How it showed.** A host whose clock was a minute fast called an account active, and went down. The relay then told of its deletion, and the account stayed served.

**Cause.** The host's date lay in the future, so the relay's later event passed for a late copy of one that had been undone.

**Fix.** An event on a host's stream counts as no later than its arrival.

**Test.** The story of `virtual.TestARelaysWordCountsInItsOrder` with a fast clock.
