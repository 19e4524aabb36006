# `Reader.Log` skipped items across a new version

**Found by** the independent test of apps.

**How it showed.** A reader with a saved position got posts 0 to 4 and 10 to 12. In between it saw only an error that the docs told it to retry.

**Cause.** Two versions that existed together used the same positions, and the error for a void position was not exported.

**Fix.** Each version has a lane, the lowest that no other version of the app holds, and readers see positions shifted by it. A position of another lane gives `ErrLogGone`, which is now public. It is also an `ErrInvalid`: the first fix left that out, and the test's app, which knew only the released errors, retried for ever. Versions of earlier releases are in lane 0, so saved positions still hold.

**Test.** `TestAPositionInAnAppsLogIsVoidInItsNextVersion` in `internal/engine`.
