# An old handle came back for good

**Found by** an independent test of the core. A document showed a new handle before the export did, and a later lookup met a replica that lagged.

**Cause.** Only an entry retires a handle, and it retired the held one. By then that was the new handle, so the old one was never retired.

**Fix.** The state keeps a mark of the handle that a document has replaced, and the next entry retires it.

**Cost.** One more write for such an entry.

**Test.** `actor.TestAHandleThatADocumentShowedFirstDoesNotGoBack`.
