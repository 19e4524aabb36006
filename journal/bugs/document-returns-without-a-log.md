# A document with no log brought a retired key back

**Found by** ourselves, and kept as a stated limit. The independent test of the known bugs showed it on the real program.

**How it showed.** Over five minutes after a rotation, a `did:web`, or a directory with neither export nor logs, showed the old key again. A commit that it signed was applied.

**Cause.** Accounts do return to old keys, and nothing could tell that from a stale document, so time decided.

**Fix.** The host can tell: the key returns only once the host's own newest commit is signed with it (`removed-operation.md`).

**Cost.** A real return waits for the host's next commit, or an hour. A host that never signed with the newer key still lets a stale document through after that hour.

**Test.** `actor.TestAKeyReturnsIfTheLogShowsItOrTheHostSignsWithIt`.
