# A late document erased a first handle, or brought a removed one back, for good

**Found by** the independent test that checked its record against every promise.

**How it showed.** The directory's documents were 8 s behind its export. A DID's first handle was taken and then erased, a removed one was served again, and a purged account returned with its old one. Nothing looked again.

**Cause.** An entry retired a handle only if there was one both before and after it. A purge also forgets the handle, so the next entry had none to retire.

**Fix** (`internal/actor/evidence.go`). The lack of a handle is retired like any handle. A purge leaves a mark of the handle for the next entry to retire, [as a document does](old-handle-returns.md).

**Cost.** A deleted or untracked account's state keeps an 8-byte digest of its last handle, as it does of earlier ones. An erased one keeps none.
An account that returns while its document is late has no handle for five minutes.

**Tests.** `actor.TestALateDocumentUndoesNoChangeOfHandle`. One of the three handles in `TestARetiredKeySignsNothingInAnyOrderOfEvidence` is now none.
