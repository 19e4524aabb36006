# A resumed consumer lacked the records of an account that was deleted and had returned

**Found by** the independent test of the outlets. Tap's app had the deletion in the lost time. After a restore and `consumers resume` it was told that the account is active, and got no records.

**Cause.** The relay repeats the deletion, but the host denies it by now. So the restored mirror only hides the account and shows it again.

**Fix** (`internal/changelog/resume.go`). When a hiding ends that began no later than 72 hours after the resume, the repo follows whole. The change itself goes first, for its deletes.
The log does not say which hidings were deletions, so this holds for all.

**Cost.** A resumed consumer gets those repos twice.

**No fix is possible** where no relay repeats the lost time. The mirror then sees what it would if nothing had happened, and only `drop` or `replace=true` sends every repo.
`changelog.TestAResumedConsumerGetsBackAnAccountWhoseDeletionNoRelayRepeats` is expected to fail.

**Test.** `changelog.TestAResumedConsumerIsSentAgainAnAccountThatWasDeletedInTheLostTime`.
