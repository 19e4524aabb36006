# A thief's revision from the future was served for five minutes after the recovery

**Found by** the independent test of the fixes of identities.

**Cause.** For 15 s after a commit, a host that names an earlier one is taken to be a moment behind. Those seconds ran from the revision's own date, which its signer may set five minutes ahead.

**Fix** (`mayHaveOvertaken` in `internal/actor/hint.go`). After a change of identity, a commit that lacks the present key gets no such grace.

**Cost.** A stale row just after a rotation can cost a question to the host.

**Test.** `actor.TestAThiefsRevisionFromTheFutureIsHiddenAsSoonAsAnother`.
