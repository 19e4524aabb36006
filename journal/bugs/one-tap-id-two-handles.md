# One Tap id named two events with different handles

**Found by** an independent, model-run test of the clients and connectors (t-clients-2).

**Cause.** A second reading of a snapshot took the handle from the present state.

**Fix.** For Tap, a snapshot that a change of identity follows has no handle. Its slot for a verified handle then stays empty, and the change brings the present one.

**Tests.** `TestASecondReadingGivesTapNoOtherHandleInTheSameSlot`.
