# Made-up accounts hold up other hosts' commits (streams-5)

**Found by** an independent, model-run test of the core.

**How it showed.** A host padded its listing and sent 1,000 first commits a second. Another host's commit waited 22 s for its lookup.

**Cause.** Those lookups were as urgent as any, and the host's allowance grew with the rows that it listed.

**Fix.** Repos that were never loaded have their own queue, and one at a time waits among the urgent lookups. That covers a flood through a relay too. A listing adds at most 50 costly frames a second beyond what relays have brought from the host.

**Test.** `virtual.TestARelaysWordCountsInItsOrder`.
