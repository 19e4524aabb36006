# `apptest` passed a test whose new version panicked

**Found by** the independent test of the outlets. A panic just after `Restart` went unnoticed. A failure in the build ended the test after two minutes, without the reason.

**Cause.** `apptest` knew a failure only by its parked repo, and a version that is not live parks none. `Restart` returned up to a second before the version was live.

**Fix** (`apptest/apptest.go`). `Restart` waits until the version is live. It and each write also fail the test if a version was stopped for a failure.

**Cost.** A `Restart` with a new version takes about a second.

**Not explained.** The same test saw the first `Repair` after a `Restart` take 4 s. Its result was right.

**Test.** `TestAnyVersionsFailureAfterARestartFailsTheTest`.
