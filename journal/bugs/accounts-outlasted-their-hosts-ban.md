# Some accounts stayed hidden when their host's ban no longer applied

**Found by** an independent, model-run test of the sync core (streams-16 and 17).

**How it showed.** A `did:web` that had left, and unloaded accounts of a host with no listing, stayed `takendown`.

**Cause.** Only the host's rows and checks would have looked at them again.

**Fix.** A ban plans a `did:web`'s lookups itself, and a relay's row has an unloaded account checked.

**Tests.** `virtual.TestNoTakedownOrLivingAccountIsLost` and `actor.TestADIDWebOnABannedHostIsStillLookedUp`.
