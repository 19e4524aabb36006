# Hosts' own streams stayed shut during a relay's outage

**Found by** an independent, model-run test of the sync core (streams-14 and 15).

**How it showed.** Commits came 30 to 40 s late.

**Cause.** One 404 passed for a host with no stream, and a source that is only a host passed for a working relay.

**Fix.** A host that has had a stream gets the usual backoff, and only relays count.

**Tests.** `virtual.TestABadSourceHarmsNobodyElse`.
