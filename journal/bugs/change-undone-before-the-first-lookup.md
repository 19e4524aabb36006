# A chosen repo took a change that had been undone before its first lookup

**Found by** the independent test of the identity fixes. A DID went A, B, A before it was tracked. A replica that lagged then showed B, and a thief's commit applied, or a tombstone purged.

**Cause.** With no export, the mirror had never seen B, and had no date for A. So B looked new.

**Fix.** The first lookup of a chosen repo also reads the DID's log, which dates A.

**What is left.** A change that is made and undone between two lookups leaves no trace in the mirror, and a lagging replica that shows it looks like a current one.

**Cost.** One more request for each chosen repo, and for each lookup if the directory serves no logs.

**Test.** `actor.TestAChosenRepoIgnoresAChangeThatWasUndoneBeforeItsFirstLookup`.
