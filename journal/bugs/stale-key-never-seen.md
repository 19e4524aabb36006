# A stale key that had never been seen was believed

**Found by** our property test, whose failure we had put down to its checker. The independent test of the known bugs showed it on the real program.

**How it showed.** The key went A, B, C, and the mirror saw A and C. One lookup met a replica at B. B's commit was applied, and C was then refused as retired.

**Cause.** A document was placed by its values alone, so any unknown key was the newest.

**Fix.** The DID's log is read whenever a document would replace a key or a host. If it has the document and lacks the held identity, the document is older.
If the log cannot be read, no key is used, unless a caught-up export ends at the held identity, and so has shown all earlier ones.

My first version forgot a document that it could not place. The property test, now without its excuse and with failing logs, found in 1 of 750 histories that a stale
answer then confirmed the old key. Retiring the held key meanwhile failed too, when two unplaced documents met. So the state keeps a digest of each for five minutes, and an answer must account for them all.

**Cost.** One more request for each change that a document shows first. If the logs fail, such a change waits five minutes and then needs its host's signature.
A DID with no log still has the old limit: two unknown keys have no order.

**Test.** `actor.TestARetiredKeySignsNothingInAnyOrderOfEvidence`; 6,000 histories pass.
