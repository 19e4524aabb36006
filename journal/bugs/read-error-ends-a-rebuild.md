# A read error at the end of a rebuild crashed the node

**Found by** the third independent test of the operator's tools, with `EIO` on one read in seven. Nothing was lost.

**Cause.** After a snapshot is installed the replica reads its own state back, and any error there was fatal.

**Fix.** That read is tried for a second. So is a read of the Raft log, where the finder had seen one such crash.

**A second fix (K127).** A lasting error in that row still ended the process. But the process had written the row itself, so it now remembers it, and reads it only once.
`replica.TestARunningReplicaOutlastsAnUnreadableRowOfItsOwn` panicked before.

**Left.** An entry of the Raft log that stays unreadable is forgotten if the data store has flushed it, and its reader gets a snapshot. One that is not flushed still ends the process, and the next start heals what it can.
That entry was acknowledged, and this disk no longer has it. So the node must not vote until it has heard its peers, which is what a start after such damage sees to. To go on would count a copy that is gone.
A lone node, or a member that a majority needs, refuses to start for the same reason: it would serve without confirmed writes.

**Test.** `replica.TestAReloadOutlastsAFewReadErrors` and `raftlog.TestAPassingReadErrorLosesNoEntry` hold the retries. `replica.TestAnUnreadableEntryEndsNoProcess` is expected to fail.
