# A restore forgot accounts that `--dids` or a signal chose (operator-3)

**Found by** an independent, model-run test. Lines were added to the file after a backup, and deleted again. The restored mirror had 10 of its 30 accounts, with no mark.

**Cause.** Only `track` left an order, and the folder was taken to have all chosen accounts.

**Fix.** A leader gives an `added` order at the earliest place to any repo that becomes chosen without one, whatever chose it, and uploads that. Each new leader also looks through its shard, which mends a crash in between and the data of earlier releases.
Writing the order in `Introduce` alone would have missed a signal's commit, and had no bound. The note for over two million accounts is now left as soon as that is reached.

**Cost.** In a mirror of chosen accounts, one more row for each, and one read for each at the start of a lead, at the pace of other scans. A shard uploads at most every ten seconds, after a burst of eight.

**Left.** An account that is chosen in the last seconds before the loss, or while the bucket is down, is not in the folder.

**Test.** `virtual.TestAccountsThatNoOrderChoseOutlastARestoreAndARecovery`.
