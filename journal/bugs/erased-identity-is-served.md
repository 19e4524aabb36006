# An erased person's identity was still served

**Found by** the independent test of the core under node faults, and as a lead by that of apps.

**How it showed.** A node that was cut off gave the key and host for as long as the cut lasted. Every node gave them, and the handle, until the purge had ended.

**Cause.** `/v1/identities` read a replica with no barrier at all, and the identity's row went only with the purge.

**Fix.** The row goes with the order, and a repo's description leaves out what its state must keep until the purge. Identities are read only from a replica that passed a barrier a moment ago, and `erase` waits out that moment before it replies.

**Cost.** A node that is cut off no longer answers for identities, and `erase` replies that moment later.

**Test.** `TestAnErasedIdentityIsGoneBeforeThePurgeHasEnded` in `internal/engine`, and `TestErasedIdentitySeeds` in virtual time.
