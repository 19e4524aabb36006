# An unerased account was listed as erased just after a recovery

**Found by** `TestLatestOrderSeeds`, whose third seed failed in 4 runs of 36 on one thread.

**Cause.** The backup had caught that account's erasure under way. The recovered shard takes the later `unerase` at once, but heeds it only when the erasure has ended (`endErasure`), so that no old entry stays in its log.
That took 0.6 s in both traced runs, and the test read the list as soon as `cluster recover` returned. Nothing is served meanwhile, and the orders' rows are right.

**Fix.** The test was wrong, as the wait is intended. It now allows five seconds, and only while such an account's report says that its erasure is under way. The list must then be exact. The guide says so too.

**Test.** `backupDuringAnErasure` in `TestTheLatestOrderHolds` sets that scene on purpose, with a `track` after the `unerase`. The third seed passed 50 runs of 50.
