# Finds: the fixes since 05597703 (f48f9fec)

Scripts are in `fixes/`. They need `BIN` (the new programs) and `OLD` (the release's).

## fixes-1. An older backup displaces a salvage with one bad block: erased accounts are served and tracked ones vanish, with no warning (new in e1c8b36f)

- **Promises:** BAK-15, BAK-6 ("naming all"), ACC-7, ACC-9.
- **Trigger:** a lone mirror of 1,485 chosen accounts, with no app, is backed up. It then erases 20, hides 20 and tracks 15. One bit flips in a block of states. The salvage knows all 23 lost repos by name,
  has every order, and does not say "only with --exclusions". Then `restore SALVAGE --with BACKUP --no-exclusions`.
- **Got:** the shard comes from the backup, and `restore` warns of nothing. All 20 erased and 20 hidden accounts are served, and the 15 tracked ones are gone for good. So adding a backup makes the result worse.
  With `bucket` the folder's list keeps the exclusions, but the 15 are gone. It prints "The folder had as much of the others", and warns only of 23 repos that the result does not lack.
- **Controls:** without `--with`, and the release with it: all 1,480 repos, and every order holds.
- **Cause:** `fullest` (`internal/backup/grade.go`): `losesApps` is true for any hole, even with no app; `repos` subtracts repos that will be fetched again, and counts erased ones in the backup's favour.
  Only `SalvageDirs` sets `behind` when it passes over the latest copy. `Combine` and `addTo` set neither that nor `Loss.Exclusions`.
- **Command:** `python3 -B backup_beats_salvage.py [bucket]` (60 s); controls `control`, `release`.

## fixes-2. `cluster recover` with no witness still kills the survivor, and now revives dropped consumers (9900f671)

- **Promises:** REC-2; recovery.md, "takes the mirror's present scope from the others, and drops the apps and consumers that you have dropped since".
- **Trigger:** four nodes lose three. Three shards go on from current copies, and one from the backup. The cluster is upgraded but not raised.
- **Got:** `scope`: the only survivor exits with `ErrMixedScope` in mid-recovery (restore-7). `consumer`: the dropped consumer is back, with a critical alert. **The release passes that case.** `app`: the dropped app is back and stops its shard, after `Done.`
- **Controls:** `raised`; `control` (a later backup).
- **Cause:** `askPresent` (`internal/engine/present.go`) returns nil if no shard is open, though most have the present state. The old `dropRevived`, which ran after the opening, is gone.
- **Command:** `python3 -B went_back.py recover scope|consumer|app upgraded` (35 s)

## fixes-3. A salvage that is filled from a backup has restore-7, -8 and -19: the restored mirror exits, or is never ready

- **Promises:** BAK-15, BAK-4, FEED-13.
- **Trigger:** four nodes lose three. The guide's steps: salvage the survivor into the folder (one shard stays the backup's), and restore with the same settings. Since the backup the mirror was widened, dropped an app, or made a consumer anew.
- **Got:** `scope`: `run` exits, "this mirror holds only chosen repos". `app untrack`: never ready. `differs`: the consumer gets `ConsumerDiffers` for the parameters that `consumers` shows.
- **Control:** `control` (a later backup).
- **Cause:** `shard.Present` is asked only for `Recovered(s).Outdated()`. A combined restore also has shards of different ages.
- **Command:** `python3 -B went_back.py salvage scope|differs|app untrack` (20 to 90 s)
- **Ways out:** `--whole-network` starts the first, and `apps drop` frees the second (only the log names the app). 2 of 2 for `scope` and `app`.

## fixes-2, continued: it needs no upgrade

`went_back.py recover scope|consumer restarted` is a new cluster at version 6 whose survivor has also restarted, as after a power cut. Every shard is then `Refilling`, so there is no witness, although three copies are seconds old.
The survivor exits and refuses to start again; the dropped consumer is back (`restarted release` passes). The latest copy could be the witness.

## fixes-4. `cluster recover` takes a damaged salvage for a backup, and deletes the last sound copy for it

- **Promises:** REC-1, REC-3; recovery.md, "refuses to let a damaged one replace a sound one".
- **Trigger:** one node of three stops, and 3 s later the others are lost. One of their disks has a bad block, and is salvaged into the folder, as the guide says. The first node returns, and `cluster recover` follows. No repo has changed, and the hosts are gone.
- **Got:** 22 of 600 repos are lost, with the apps' rows and the change log. The dry run says only that the shard goes "back to the backup of" a second ago. It names neither the damage nor the copy.
- **Control:** no salvage: all 600.
- **Cause:** `backupFor` (`internal/engine/recover.go`) compares only `Applied`, and never reads `Manifest.Loss`. `CheckCopies` then skips the fork, as `HasCopy` is false. The guide says "newest *scheduled* backup".
- **Command:** `python3 -B salvage_replaces_copy.py` (50 s)

## fixes-5. A salvage that ends while a backup runs hides that backup: the folder restores the salvage's old data

- **Promises:** BAK-1, BAK-15.
- **Trigger:** one node of three dies, and its disk is salvaged into the folder while the cluster's backup is uploading. Both say "Saved".
- **Got:** `restore FOLDER` gives 20 of the 60 accounts, with no warning. The backup that ended last has all. It is so whichever began first (`later`), and in the release too.
- **Control:** the backup ends first, which is the order that 68955a74 mended.
- **Cause:** a backup's id is from its start, and a salvage's from its end (`StoreSalvage`). The highest id is the newest, and a backup does not look again when it ends.
- **Command:** `python3 -B salvage_hides_backup.py [later]` (40 s)

## fixes-6. A store that ignores `?versions` makes `backup` loop, with no alert (new in 68955a74; shown only on a mock)

- **Promises:** S3-1, S3-4.
- **Trigger:** the store answers that request with the first page of a plain listing: `IsTruncated`, and no `NextKeyMarker`. I know of no real store that does.
- **Got:** `backup s3://` had not ended after 30 s and up to 2,036 requests. **Controls:** an untruncated answer, and the release.
- **Cause:** `OldVersions` (`internal/bucket`) lacks the check for a cut listing that `List` got.
- **Command:** `python3 -B odd_store.py ignores` (35 s)

## fixes-7. With the store down, `track` of a never excluded account now fails under a steady leader too (minor; widens K129; new in 3dbb40e5)

- **Trigger:** the store is down, and another account of the shard was hidden meanwhile. By reading, an hour's outage does the same.
- **Got:** exit 1, "the order is in force, but has not reached the backups' store". The release exits 0. **Cause:** `Track` saves the list even if it lifted nothing.
- **Command:** `python3 -B odd_store.py track` (15 s)

## How often

Each find showed in every run, and at least twice. fixes-4 and fixes-5 are in the release too.

## What held (one run each)

- `interrupted.py`: eight recoveries whose survivors were killed midway, three of them before the raise.
- `stories.py`: recoveries with a paused survivor, early replacements, mixed releases, a return to the release, and two in a row. Counts were exact, erasures ended, and the last backup restored.
- `added_since.py`: an app, a consumer, collections or erasures that are newer than the backup. Its check of backlinks may compare only zeros, and `salvage erase` stopped before its last erasures.
- `lost_state.py`: salvaged repos that keep only their revision are refused until loaded, and then catch up.

## Leads

- By reading, while shards are closed `apps drop` reports success for a mistyped name. `cluster recover` was seen to wait for that drop without printing anything.
- `sameRepos` ignores labels, consumers and collections, so fixes-1 may lose those for milder damage too.
- Not tried: `CheckCopies` with five copies, `checkClaim`, `overlooks`, the removal of `trusted.json`, real buckets with versions or locks, exports' claims, and `exclusions import`.
