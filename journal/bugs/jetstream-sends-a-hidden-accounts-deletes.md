# Jetstream sent the deletes that an account committed while it was hidden and not yet loaded

**Found by** an independent, model-run test of the latest fixes. The manual says that a hidden account's commits wait.

**Cause.** [Deletes from before a first load](jetstream-misses-deletes-before-the-load.md) were logged whatever the account's status.

**Fix** (`internal/shard/swallowed.go`). Such a commit waits in the inbox, like a loaded account's, and its deletes are told once the account is shown and loaded.

**Not chosen.** Dropping them would leave a client with deleted records when the account returns.

**Cost.** From its first delete on, such an account's commits take room in its inbox, up to the usual bound.

**Test.** `TestTheDeletesOfAHiddenAccountThatIsNotLoadedWaitUntilItIsShown`.
