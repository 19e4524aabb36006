# With one disk full, a restart of another node stopped all writes

**Found by** the independent test of disks.

**How it showed.** The restarted node never voted, although both of its peers were up.

**Cause.** A peer answers a restarted node only once it has saved its pin, and did so by writing a new file. A replica that had fallen behind the log also waited for the disk
to give up its data, and answered nothing meanwhile.

**Fix.** The pins are written in place, in a file of fixed size with two slots; if both are damaged the start is refused. A replica on such a disk leaves an offer of a snapshot unanswered.
Answering before the pin is saved would let a clone and its original both vote.

**Cost.** 64 KB. The old file is still read.

**Tests.** `replica.TestANodeWithNoBlockFreeAnswersARestartedOne`, `TestPinsOutlastOneDamagedSlotAndTwoAreRefused`.
