# A read error at the end of a rebuild crashed the node

**Found by** the third independent test of the operator's tools, with `EIO` on one read in seven. Nothing was lost.

**Cause.** After a snapshot is installed the replica reads its own state back, and any error there was fatal.

**Fix.** That read is tried for a second. So is a read of the Raft log, where the finder had seen one such crash.

**Left.** A replica cannot run without that row, or without its Raft log. So an error that lasts there still ends the process. The next start heals what it can.

**Test.** `replica.TestAReloadOutlastsAFewReadErrors` and `raftlog.TestAPassingReadErrorLosesNoEntry` hold the retries. The crash itself is shown only by the finder's script.
