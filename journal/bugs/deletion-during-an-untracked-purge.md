# A deletion during an untracked account's purge was never told

**Found by** an independent tester, by reading. Untrack an account, and track it again while a slow app holds up the purge. If its DID is then tombstoned, consumers got the purge as `untracked`.
Tap says nothing of that, so its clients never heard `deleted`.

**Cause.** A purge has the status that it began with, and counts as telling the present one. It began again only for an erasure.

**Fix** (`internal/shard/purge.go`). It also begins again if the account was untracked and no longer is.

**Cost.** Such a purge is prepared twice.

**Test.** `engine.TestAnAccountThatIsTrackedAndDeletedDuringItsPurgeIsToldAsDeleted`.
