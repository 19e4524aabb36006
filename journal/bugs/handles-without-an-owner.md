# Reads by handle flooded a site, or disagreed, while the node knew no owner

**Found by** an independent, model-run test of the clients and connectors. With one shard stopped, a site got 2,586 requests in 20 s, and 57% of the reads failed. After a plain restart, one node gave a handle's new account, and then all gave the former.

**Cause.** A node that had heard of no leader for [the handle's shard](two-nodes-one-handle.md) looked the handle up at once, and anew for each read. But a node that has just started has heard of none.

**Fix** (`internal/engine/handles.go`). It first tries the owner for a second. Then its reads share their lookups for ten seconds, or until the owner answers.

**Cost.** While a shard has no leader, the first reads of its handles wait a second, and every ten seconds some wait a quarter of one.

**Tests.** `TestReadsOfAHandleWithoutAnOwnerShareTheirLookups`, `TestANodeThatHasJustStartedAsksAHandlesOwner`.
