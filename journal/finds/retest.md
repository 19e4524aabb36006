# Finds: the fixes to backups, salvages, lists, labels and marks (4ef4257b)

    BIN=<newest programs> OLD=<45b8896's programs> SRC=<checkout> retest/run.sh CASE [words]

The harness is rescue's, with `lab/retest.go` added. It needs root, `unshare` and `ip`. Causes are from reading.

## retest-1. One server's wrong `Date` header deletes every backup, though the node's clock is right (regression, 334af585)
- **Promise:** S3-2 (backups are kept 14 days).
- **Trigger:** the directory's `Date` is a month ahead, and the node restarts while the relay is down, so that it has one witness. Or both are ahead, as behind one proxy, with no restart.
- **Got:** within seconds of the restart it backs up under the false date, and deletes all the others, none of which was two minutes old. `ClockWrong` blames the node.
- **How often:** 3 of 3. **Controls:** the outage with right dates; only the relay wrong, with the directory up; 45b8896 with the trigger.
- **Cause:** `expiredBefore` (`internal/backup/date.go`) uses `date()`, which the servers can put forward. A deletion needs the earlier of the two dates, which `Wall.Witnessed` gives.
- **Cases:** `server-date directory outage`, `server-date directory relay`; controls `server-date outage`, `server-date relay`, `server-date directory outage release`

## retest-2. rescue-3 still shows for accounts that changed while the operator hid them (c57ffa96, 2585ebba)
- **Promises:** ACC-1 (only the host's answer shows an account again), ACC-9 (commits wait).
- **Trigger:** after a backup, accounts or their host are hidden. Some are then deactivated, or delete a post. A block of states is damaged, the salvage is restored with the backup, and `unhide` follows while the host is down. The change log is sound and untrimmed.
- **Got:** the filled deactivated accounts are `active` and served, and the others are served with the deleted post (watched for 24 s). Counts carry `loss`. Takedowns and deletions hold.
- **How often:** 3 of 3. **Controls:** the backup alone, and the undamaged disk, serve none.
- **Cause:** the log has only `blocked` for such a repo, so `lastLogged` (`internal/store/shardbackup/salvage.go`) takes it for active and unchanged. `fillLost` fills it as active beneath the hiding, and the commit that waited is dropped.
- **Cases:** `REPOS=250 ... fill-hidden [host]`; controls `fill-hidden host backup-only|control`

## retest-3. A whole mirror of chosen accounts keeps the mark `loss`, even when restored with a fresh export (6b1bb1de)
- **Promise:** recovery.md: the mark lasts "until they are back", or longer only if a shard's tracks are lost "and no list has them".
- **Trigger:** a salvage lacks a shard, and either (a) that shard had no account, as is usual in a small mirror, and the list is a fresh export; or (b) the mirror uses only `--signal-collection`, was upgraded and raised, and the list has no tracks.
- **Got:** every repo is back and the counts are exact, but they still carry `loss` after 260 s. The log says to track all accounts again, though in (b) nobody ever tracked one.
- **How often:** 2 of 2 each. **Controls:** 40 accounts; a signal mirror that began at version 6. Both lose the mark in 60 s.
- **Cause:** `lostTracks` (`internal/engine/refilltracks.go`) takes a shard without an old track for one that has lost them, whatever list was given. In (b), `PlaceEarlyTracks` has given the signalled repos rows, and the exception for `Signal` holds only if no shard has any. The refill's later steps never run.
- **Cases:** `short-chosen few`, `short-chosen signal upgraded`; controls `short-chosen`, `short-chosen signal`

## retest-4. When a salvage yields to the backup, the accounts tracked since are lost with no mark (minor; 3928b50f)
- **Promise:** recovery.md: "If a mirror of chosen accounts has lost a shard's tracks, and no list has them", answers carry `loss`.
- **Trigger:** rescue-8's flipped bit, in a chosen mirror that has tracked more accounts since the backup. The list has no tracks.
- **Got:** 820 of 1,720 repos are missing (50 of 950 in another run), with status 200 and no mark. A restore of the backup alone would be no better, and the salvage did warn.
- **How often:** 2 of 2. **Control:** a fresh export.
- **Cause:** `Combine` (`internal/backup/combine.go`) turns `losesOrders` only into a demand for a list, and the shard does not count as short.
- **Case:** `NEW=50 ... grown`; control `grown export`

## retest-5. audit-4 still shows in a mirror of the whole network (minor; 29fdfa98)
- **Promise:** P5. **Trigger:** `/repos/add` for an account that the mirror lacks, and a count at once.
- **Got:** a short count with no mark, in 4 of 20 rounds (2 of 2 runs). **Control:** wait 300 ms, 0 of 10.
- **Cause:** `noteGaps` (`internal/query/gaps.go`) takes a new census only if `c.chosen`.
- **Case:** `track-whole [control]`
