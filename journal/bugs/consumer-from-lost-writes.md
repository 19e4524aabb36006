# A consumer that was created in writes that `trust-disk` gave up was taken for a new one

**Found by** reading, in [the fix for acks](ack-from-lost-writes.md). It got snapshots on top of what it held, and Tap's ids were used again.

**Cause.** The trust was noted only in the rows of the consumers that the shard had, and one that began after it was spared.

**Fix** (`internal/changelog/gap.go`, `open.go`). The shard's header keeps the time. An unknown name is then refused as after a restore, until the client says that it holds nothing, or the operator drops or resumes it.
An operator's word from before the trust does not count, since the lost writes may have used it. A consumer that came before the shard was told is doubted like the rest. New consumers' ids begin past any that were lost.

**Cost.** On a mirror that ever needed `trust-disk`, each new consumer needs `cursor=empty` or one command.

**Test.** `TestAConsumerThatWasCreatedInLostWritesIsRefused`. An earlier test required that any consumer which began after the trust be spared, which is this bug. It now requires that of one which is known to be new.
