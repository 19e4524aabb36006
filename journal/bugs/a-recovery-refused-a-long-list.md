# A recovery refused the mirror's own list (admin-3)

**Found by** an independent, model-run test of the operator's tools. With 100,000 tracked accounts, `cluster recover --exclusions` said "request body too large", and the shards stayed down.

**Cause.** The list goes in one request, under the usual limit of 8 MiB.

**Fix.** That route takes what nodes can pass to each other, 256 MiB, as a restore does. It reads one order at a time. Beyond that, about 2.5 million lines, the refusal says which lines can be left out.

**Not chosen.** Sending the list in parts. A node of the last release would take the first part for the whole, and open the shards.

**Test.** `TestARecoveryTakesALongList` shows that the order arrives. The finder's case ran a whole recovery.
