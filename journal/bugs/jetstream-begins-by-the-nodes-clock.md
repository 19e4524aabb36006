# A Jetstream client on a node with a fast clock missed its first commits

**Found by** an independent, model-run test of clients' requests (t-record-9). With 30 s of skew, 184 of 400 commits never came.

**Cause.** "Now" was this node's clock, but each shard's positions are its leader's.

**Fix.** A connection begins at the shards' own heads, and no cursor goes past them. A shard that is silent then begins at the lowest of the others.

**Cost.** A handshake without a cursor asks the shards too.

**Tests.** `TestAClientOfANodeWithAFastClockMissesNothingFromNowOn`.
