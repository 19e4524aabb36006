# A retraction for one version of a record lifted the others (outside-5)

**Found by** an independent, model-run test of outside services. An edited post lost its label.

**Cause.** The key lacked the CID.

**Fix.** From version 6 it has it. An older row moves to its own key before any write beside it, and the raise has the history read again.

**Tests.** `TestEachVersionOfARecordHasItsOwnLabel`.
