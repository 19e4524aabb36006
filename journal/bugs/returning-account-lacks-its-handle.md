# A returning account had no handle for five minutes

**Found by** the independent test of the fixes of identities.

**Cause.** A deleted account's handle is not stored. If it returned while its document still had a replaced handle, that was rightly refused, but the next lookup came five minutes later.

**Fix.** It is looked up every 10 s, until the document has caught up or the change is five minutes old.

**Cost.** Up to 30 lookups for such an account.

**Test.** `actor.TestALateDocumentUndoesNoChangeOfHandle` allows 15 s.
