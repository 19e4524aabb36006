# Without logs, an account that was recovered from a tombstone stayed deleted for an hour

**Found by** an independent test of the core, in a mirror of chosen repos. The fix for documents that go back had caused it.

**Cause.** A returning key waited an hour for its host to sign anew. That is harmless for a quiet repo that is served meanwhile, but this one was purged.

**Fix.** After five minutes the document is believed if the mirror holds a tombstone, no log can be read, the export does not show the tombstone, and the host's last commit has the document's key.

**Cost.** With no log and no export, a document that is over five minutes behind brings a dead account back, if its host still serves it, until a later lookup.

**Test.** `actor.TestWithoutLogsAQuietAccountReturnsFromATombstone`.
