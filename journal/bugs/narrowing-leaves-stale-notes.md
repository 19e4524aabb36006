# What a repo had been spared outlasted a narrowing

**Found by** the independent test of the latest fixes. The fix for [narrowed mirrors](narrowed-mirror-loads-everything.md) had caused both bugs.

**How it showed.** A mirror was narrowed during its first load, and widened again.

- An account that the relay took down in between was loaded and served.
- An unlisted account, whose host had been asked about it, was never loaded.

**Cause.** A repo that nobody chose ignores its events, but kept notes that rely on them: that the relay had listed it as active, and that its host had been asked.

**Fix** (`DropLeftOver` in `internal/actor/chosen.go`). Those notes go with the wait, also from a repo that only a relay had listed.

**Siblings,** fixed: a long takedown that ended in between was not asked about for six hours, and a `did:web` was loaded under the key and host from before.

**Not changed.** An account that is inactive, unlisted and never loaded waits for its next event, as it does after a gap in the stream.

**Cost.** After a widening, the relay is asked about each such repo before its load, unless it has listed it again.

**Tests.** `internal/actor/chosen_test.go`.
