# A consumer kept an outdated reason for hiding an account

**Found by** the second reading of the test of restores, by comparing statuses exactly. An account was deleted, returned, and was hidden again before a consumer's turn for its new load. The consumer went on calling it deleted. It held no records of it.

**Cause.** A consumer skipped the entries of a load that it had not been sent, except for an erasure.

**Fix** (`internal/changelog/read.go`). If the account had an earlier load, each entry that hides it is sent as a `status` with no `rev`. It comes from the entry, and not from the stored state, so a second reading gives the same.

A first try left out the load of nothing by which a restored mirror logs the status of an account that it never loaded.

**Cost.** A consumer that never had the earlier load can get such a status too, since nothing records who had it.

**Tests.** `changelog.TestAConsumerKnowsWhyAnAccountIsHiddenWhoseLoadIsWithheld` and `TestAConsumerWithoutReplacementsHearsEachReasonToHideAnAccountThatHasReturned`. The random test of restores now compares these statuses too.
