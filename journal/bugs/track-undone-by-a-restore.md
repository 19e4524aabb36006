# A restore or a recovery purged an account that had been tracked again

**Found by** two independent, model-run tests, of backups and of replication (restore-1, quorum-4). After `untrack`, `track`, and a stop or a loss of nodes within a minute, the account was untracked again and its records were deleted.

**Cause.** `track` was the one lifting that did not wait for its shard's list of exclusions to reach the bucket. Until the next round, the bucket still named the account, and a restore or a recovery carries that list out.

**Fix.** `Track` goes through `liftingOrder`, as `Unhide` and `Unerase` do. No encoding changes, so it works at every cluster version.

**Cost.** With `--backup-to`, each `track` reads its shards' exclusions, and uploads those that have changed. That was not timed. While the store is down, it gives `NotBackedUp` if a shard's list has changed, or was last checked over an hour ago, even for an account that was never excluded. The order is in force all the same.

**Left.** Up to cluster version 5, a bucket that the mirror had stopped writing to before the `track` still purges the account, and a lifting that came after the backup is lost. Version 6 has [one order of orders](../one-order-of-orders.md).

**Wrong guess.** The first tests passed without the fix. Their cluster of one was founded anew, and never restored.

**Test.** `virtual.TestARestoreKeepsAnAccountThatWasTrackedAgain`. `TestALiftHoldsOrIsRefused` had demanded the bug, a `track` that succeeds while the store is down, and now demands the error.
