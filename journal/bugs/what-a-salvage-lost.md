# A salvage lost more than it had to

**Found by** independent, model-run tests of backups (restore-13) and of the operator's tools (operator-2). K107 and K108 were in our own notes.

| What went wrong | Cause | Fix | Test |
|---|---|---|---|
| A salvage that lacked repos displaced a backup that had them (restore-13). | One more Raft entry outranked any loss. | [the-fullest-copy.md](../the-fullest-copy.md) | `engine`: `ASalvageThatLacksReposDoesNotDisplaceABackupThatHasThem`; `backup`: `TheFullestCopyOfAShardIsChosen` |
| A shard's labels were dropped with no warning, even beside a sound disk (operator-2). | Neither the ranking nor the warnings knew of labels. | Both do. | `backup`: `ASalvageCountsAndNamesLostLabels` |
| After a power cut, a damaged manifest had no copy (K108). | The copy was never synced. | It is synced first. That costs a sync for each flush and compaction. | `pebbledb`: `TheCopyOfTheManifestOutlastsAPowerCut` |
| A repo whose state was lost could go back to an older revision (K107). | It began again with none. | It takes the last one in the change log. | `engine`: `ARepoWhoseStateIsLostKeepsTheRevisionThatTheLogHas` |

**Left of K107.** A repo that has not changed for as long as the log is kept has its revision in no other row.
