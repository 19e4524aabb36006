# Finds: the fixes to backups, salvages, lists, labels and marks (4ef4257b)

    BIN=<newest programs> OLD=<45b8896's programs> SRC=<checkout> retest/run.sh CASE [words]

The harness is rescue's, with `lab/retest.go` added. It needs root, `unshare` and `ip`. Causes are from reading. **The worst are 1, 8 and 2.**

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

## retest-6. An account that was already inactive in the backup is not filled, and then reads `active: true` (c57ffa96)
- **Promises:** ACC-1 (its records are kept); recovery.md excepts only a repo that "has committed or become inactive".
- **Trigger:** accounts are deactivated before the backup, and the log still has that. Nothing of them changes later. A salvage that lacks their states is restored with the backup, with the host down.
- **Got:** all 21 have `records: 0`, though the backup has them at the same revision and status. A host does not export a deactivated repo, so the records are gone until it returns. `/v1/repos/DID` says `active: true`, and `getRepoStatus` says `RepoNotFound`.
- **How often:** 2 of 2. **Control:** active accounts are filled.
- **Cause:** `Fill` (`internal/store/shardbackup/fill.go`) leaves out every state with `Check`, without asking whether the backup's is inactive too.
- **Case:** `fill-inactive [control]`

## retest-7. mends-7 still shows with an export that lacks later tracks (6b1bb1de, 7e73fa06)
- **Promise:** recovery.md: "Until they are back, answers carry the reason `loss`". known-issues.md still has mends-7's row, which should stay in a narrower form.
- **Trigger:** the list is exported, 20 more accounts are tracked, and a salvage that lacks a shard is restored with that list. It is the list that rescue-6's fix now accepts.
- **Got:** 33 and 35 likes of 40, with no mark after a minute.
- **How often:** 2 of 2. **Controls:** a fresh export is whole; a list with no tracks keeps the mark.
- **Cause:** one old track in the shard satisfies `lostTracks`, though the other shards have tracks that are later than all of the list.
- **Case:** `short-chosen stale`

## retest-8. After `recover --no-backup`, the next restore carries out an unchanged standing list again, and purges accounts that the export names as tracked
- **Promises:** BAK-1; recovery.md: a list exported after the raise names "the accounts that were chosen earlier". This is rescue's third lead. It borders on the known issue of "a new node's list", but the same restore passes without the recovery.
- **Trigger:** accounts in `--exclusions` are tracked before the raise. After it, one shard is recovered from the hosts, with a fresh export. A later backup is restored, again with a fresh export, and the node starts with its usual flags.
- **Got:** 20 of 20 accounts are `untracked`, in all shards, though the backup serves them and the export has them as `added`.
- **How often:** 4 of 4, with either of two shards; `story salvage chosen file` met what seems the same. **Controls:** no recovery (2 runs); tracks after the raise.
- **Cause (likely):** the recovered shard lacks the mark of the taken list, so `excludeUnlessEverywhere` (`internal/settings/lists.go`) takes all of it again. The `added` rows of 0404ec1f have the earliest place, and yield.
- **Case:** `standing-recovered`; controls `standing-recovered plain|control`

## What held (one or two runs each)
- rescue's cases `accepted-back [salvage]`, `present-back`, `clock-sweep` (fast and slow), `fill down twice`, `fill bucket`, `fill-keys [bucket down]`, `fill-lifted host`, `dated-standing`, `list-age`, `fresh-export`, `sink-salvage`, `index-flip bucket`, `recover-emptied`, `lost-disk`, `lone-back`, `folder-back`, `mixed-keys recover` and `saga damage`.
- Also `fill down`, `index-flip chosen up`, `accepted-back together`, `recover-reboot` and `backlinks-raise`. `fill hide-host` rightly serves nothing, but prints BUG, since it counts hidden repos as missing.
- audit's scenes `labels-skipped`, `track-unmarked` and `down-unmarked`.
- New cases: `early` (mends-4 and mends-7, by a list, a schedule, a restore and a salvage), `cut-labels` (mends-6, with kills, the raise, `unerase` and a wholly aged stream), `standing`, `raise-bucket`, `recover-holed`, `no-witness` and `list-hosts`.

## Leads
- The folder's "exclusions as of" date still follows the machine's wrong clock (`clock-sweep`).
- By reading: `lacksMany` compares counts, so repos gained since the backup can hide the loss of over a tenth of its names.
- Not tried: a recovery on a wrong clock (3f4f8287), marks while a leader starts (ae510217) on purpose, and over two million early tracks. One run of `story salvage` was cut short.
