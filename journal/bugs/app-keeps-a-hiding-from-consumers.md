# An app that failed on a `Status` or a `Purge` kept it from consumers

**Found by** reading, while [a parked repo's takedown](parked-repo-holds-its-takedown.md) was fixed. Reads hid the account at once, but the sink and Tap's clients went on showing it for as long as the app failed.

**Cause.** Apps and the change log get a change in one write.

**Fix** (`internal/shard/commit.go`). A repo that is parked with a status to tell writes that status to the log alone, and notes it, so that it is not logged again when the app succeeds.
A purge that has to wait is told as `deactivated`. `deleted` would be wrong: Tap's and Jetstream's clients then forget the records, and if the account returned before the purge, nothing would send them again.

**Cost.** Consumers can know a status before the apps do. They get a purge's deletes only once the apps have taken it, which is also when the mirror deletes its own copy.

**Tests.** `engine.TestConsumersHearOfAHidingThatAnAppFailsOn`, `engine.TestConsumersHideAnAccountWhosePurgeAnAppFailsOn`.
