# A rollback after the upgrade cut the Raft logs

**Found by** the third independent test of the operator's tools. This round's change to the log's files had caused it.

**How it showed.** Upgraded nodes were killed, and the earlier program was started once. It reported lost entries and cut the log before it met the store's format and exited. Afterwards no shard had a leader.

**Cause.** The earlier program checks `cluster.json` first, and that was rewritten only when the layout changed. It then read the record that links one log file to the last as damage.

**Fix.** A node writes the file in today's format before its groups start. That is after it has checked its peers' formats, so a start that is refused beside old nodes can still be taken back.

**Test.** `cluster.TestAnUpgradedNodeShutsEarlierProgramsOutBeforeItRuns`.
