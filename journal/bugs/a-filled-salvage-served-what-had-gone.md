# A filled salvage served deactivated accounts and deleted posts (rescue-3, rescue-4)

**Found by** an independent, model-run test of the operator's tools. With the host down it lasted, since the shard's place in the stream was past those events. And a second salvage among the files kept the backup from filling anything.

**Cause.** A lost repo took the backup's whole state, whatever the salvage's change log said of it. Only the next latest file was asked.

**Fix.** A repo is not filled if the log has a later revision, or has it inactive. It waits for its host, under the mark `loss`. Every other file is asked in turn. The new test also showed that an account which the operator had hidden since, or whose host, was active until its first event. It is now filled as hidden.

**Cost.** A repo that changed after the backup, and whose host never returns, is only in the backup. To serve it would take its revision back.

**Left.** A change whose entry is trimmed or damaged is not known.

**Test.** `engine.TestABackupFillsOnlyTheReposThatHaveNotChangedSince`.
