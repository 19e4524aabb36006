# A second reading gave a replacement another status

**Found by** the independent test of the promises. A repo was hidden before the turn of a consumer with `replace=true`, and later came back. From one cursor its `replace` said `untracked` before the return, and `deactivated` after it.

**Cause.** The repo was taken back to the position, but its status was that of now, or else `deactivated`.

**Fix** (`internal/changelog/past.go`). If the repo has later entries, the status is that of its last entry up to the position.

**Left.** If the log has dropped that entry, the reason is stored nowhere, and the guess stays. The later entries follow it, so the consumer ends with the right status.
A fix would put the former status into each entry, which changes what is stored, and was not tried. `TestAReplacementHasTheSameStatusWhenTheHidingHasLeftTheLog` is expected to fail.

**Test.** `TestAReplacementHasTheSameStatusAtASecondReading`.
