# A consumer missed the erasure of an account that had been deleted and had returned

**Found by** the independent test of the feed's fixes. The consumer had no records of it, but kept the status `deleted`.

**Cause.** The return had a new load number, which the consumer had not been granted or which was withheld from it, so it skipped the erasure too.

**Fix.** The erasure of such a load is sent, without ops, if the account had an earlier one.

**Cost.** A consumer that never had the earlier load gets that `purge` too.

**Test.** `changelog.TestAConsumerHearsOfTheErasureOfAnAccountWhoseReturnItWasNotSent`.
