# Two bugs of compactions that give up for lack of room

**Found by** the independent test of the fixes of disks, on a disk of 600 MB. Before compactions gave up, they could fill the disk.

## The node stayed full

**Cause.** With 3.5% free, a compaction may use half of that, which crosses the mark of 2.5%. Its output is deleted, but the node needs 5% to recover, and so took no writes. A merge of app rows could do the same.

**Fix.** What compactions and merges hold counts as free, also for a few seconds after their end, while their files are deleted. It counts only against becoming full, so it cannot end a true shortage, and for at most half of the mark.

**Cost.** A disk that is really filling may take writes down to 1.25% while such work runs.

**Tests.** `engine.TestACompactionDoesNotMakeANodeFull` and `store.TestACompactionsRoomIsBorrowedUntilItsFilesAreGone`.

## An erasure did not end

**How it showed.** With 18% free, a step of the eraser did not fit, and was tried again unchanged. No alert was raised, and the report named the space only during a try.

**Causes.** There were three. A step was 16 tables whatever the room. A table of live writes lay across all keys, and took the whole store into the step.
And the copied values' old blob files were rewritten only once a fifth was dead, so a pass that did fit would have run into `DiskLow`, and waited there for good.

**Fix.** A step is cut to half of the room before it begins. New tables end at its bounds while it runs. On a tight disk a pass has blob files rewritten at a twentieth.
If one table does not fit, or the apps' rows cannot be merged, `ErasingStuck` is raised.

**What lost.** Halving after a failure comes too late, since the failed step's marks lie on all its tables and must be compacted together.
A step that ended at the next table's first key split that key off, and the pass then advanced by one key a step. It now ends just after its own last key.

**Cost.** On a tight disk a pass may write the blob files up to 20 times, where it wrote them up to 5 times. That is arithmetic.

**Tests.** `store.TestAPassFitsItsStepsToTheDisk`, `engine.TestAWipeThatHasNoRoomSaysSo` and `server.TestAWipeThatIsStuckIsAnAlert`.
