# Positions and ids could repeat where they were ahead of the date

**Found by** reading [the fix that dated them](tap-ids-after-a-chain-of-restores.md), and shown by its two expected failures.

**An app's positions.** They were the date of the restore plus the log's whole length, so a long log was ahead of the date, where the next restore begins.
Now `Log` gives no position before its time (`internal/engine/logpositions.go`). Each shard has the whole pace of 256 MB/s, since only Tap's ids had to share it.
The versions of an app were 2^50 apart, which later dates would have reached. In a restored mirror they are 2^60 apart.

**Tap's ids.** Data that the releases had moved by 150 days kept their rule, which knows nothing of other restores, and passes 2^53 at 400 days.
Now every restore is dated. Such data gets a date that is 48 years ahead, which passes sums of up to 290 days (`internal/backup/restore.go`). The two dates share no id before 2064.

**Cost.** After a restore a shard's `Log` gives `ErrLoading` for a second for each 256 MB that the app has ever logged there. Data with over 290 days goes to the plain date, so its ids fall once, as `backup.TestARestorePassesTheIDsOfEarlierReleasesThatCameTo290Days` shows, which is expected to fail.

**No fix is possible** for ids that the releases gave out ahead of the date, in restores that the backup never saw. It has the same bytes whether or not those followed,
and they can have reached any id up to 2^53, above which the npm client rounds. `backup.TestARestorePassesTheIDsOfEarlierReleasesThatItsBackupNeverSaw` is expected to fail.

**Tests.** `engine.TestAnAppsPositionsRiseWhenAnOlderBackupSoonFollowsThatOfALongLog`, `TestNoLaterRestoreReachesThePositionsOfAnotherVersionOfAnApp`, `backup.TestRestoresRiseAlsoAfterThoseOfEarlierReleasesCameTo150Days` and `TestEveryRestoreIsDated`.
The first had asked for a position of a terabyte's log at once. It now asks for an error there, and for rising positions after half a gigabyte.
