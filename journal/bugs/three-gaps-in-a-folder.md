# Three ways to harm a folder of backups

**Found by** reading, after the fixes for several writers.

| How it showed | Cause | Fix | Test in `archive` |
|---|---|---|---|
| One salvage overwrote another's manifest | Both drew the same of a thousand IDs | A writer stores its wish for an ID, and draws again if it sees another | `TestWritersWhoChooseTogetherGetDifferentIDs` |
| A sweep deleted a kept backup's base | Both listings had left that backup out | Each manifest names the one before it | `TestNoBadReplyMakesASweepHarmABackup` |
| A damaged manifest kept erased data past its date | Every older part stayed for it | Its parts' descriptions say what it needs | `TestADamagedManifestKeepsOnlyItsOwnChain` |

A salvage's manifest has no parts under its own ID, so if that one is damaged, all older parts still stay. The alert says so.
