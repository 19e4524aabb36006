# A consumer missed the erasure of an account that had returned under format 2

**Found by** the independent test of the outlets. After the upgrade, a sink that was behind kept the account's host.

**Cause.** [The erasure of an unsent load](erasure-after-a-return-is-not-told.md) was sent only if the load's row called it a return, which format 2 never wrote.

**Fix** (`internal/changelog/read.go`). It is sent whatever the row says, unless the account has been hidden since before the consumer began.

**Cost.** A consumer that is still being sent its repos gets the `purge` of an erased account that it never had.

**Left.** Other reasons to hide such a load still go by the row, which [is now mended](returns-of-format-2.md).

**Test.** `changelog.TestAConsumerHearsOfTheErasureOfAnAccountThatReturnedInFormat2`.
