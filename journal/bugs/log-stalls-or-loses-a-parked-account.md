# An app's log stalled at a parked account, or lost it

**Found by** the independent test of the feed's fixes. While an app failed on one `Withdraw`, `Reader.Log` gave empty pages for the whole shard. A fix of this round caused that. And if an account was hidden and shown while parked, a reader ended with 1 of its 7 records.

**Cause.** A return called off a withdrawal that was still due, although a reader may have been told to forget the account. The reader waited to avoid that, with no limit, and only once the apps had been told of the status.

**Fix.** The withdrawal is owed from the write that hides the account, and a return does not call it off. So a reader never waits.

**Cost.** An `ActiveOnly` app gets a `Withdraw` and a `Snapshot` for even the shortest hiding, and that `Withdraw` can have `Active` set. An app that fails on it keeps the repo parked after the return.

**Test.** `engine.TestAReaderOfAnAppsLogEndsExactIfAnAccountReturnsWhileParked`, `store.TestATailPassesAnAccountWhoseWithdrawalIsDue`.
