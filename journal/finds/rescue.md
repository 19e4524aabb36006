# Finds: the operator's tools and the upgrade from 45b8896 (eca5c439)

    BIN=<newest programs> OLD=<45b8896's programs> SRC=<checkout> rescue/run.sh CASE [control]

It needs root, `unshare` and `ip`. Causes are from reading. **The worst are 10, 8, 1, 2 and 3.** Of those, 10, 1 and 3 are new since 45b8896.

## The upgrade holds
`ops/checker/run.sh -overlap 1 -faults kill,kill,pause,term`: a canary, a refused raise, its rollback, all nodes, one back, kills among mixed versions, and the raise.
- Four nodes, 19,864 commits, 33 faults and restarts: **no wrong answer, no loss and no stop.** The longest lag was 1.6 s.
- Four nodes with `-faults kill,drain,wipe,old,cut`, 12,399 commits, 28 faults and restarts: the same, and 2.0 s.
- Three nodes, 15,339 commits, 20 faults: no wrong answer or loss, and one lag of 14.5 s. **That was the harness:** it swapped one node while a fault held another down.
  That probably also explains the three untraced lags in `open-leads.md`. `checker-one-at-a-time.patch` mends it, and the runs above had it.

## rescue-1. Before the raise, an accepted loss ends the way back: the release takes each disk for damaged, and empties it or exits (0973694b)
- **Promise:** UPG-2 ("take any node back" until the raise).
- **Trigger:** an upgraded mirror at version 5 runs `cluster recover --accept-partial`, or restores a salvage that lacks repos. While anything is still missing (with a dead host, for good), a node goes back to 45b8896.
- **Got:** `cluster.json is damaged: its checksum is wrong`. One at a time, **every node empties its directory** and is rebuilt from its peers. A lone node, or nodes that go back together, exit with the advice to empty the directory or restore a backup. Once all are back, the short count (31 of 40) has no mark.
- **How often:** 4 of 4 runs, on all 8 nodes. **Control:** the host is up, so the refill ends first.
- **Cause:** `nodeFile.checksum` (`internal/cluster/disk.go`) leaves out only `Witness` before the raise (9c7db2d3). `refills.accept` and `EndRestore` now save `Recovered.Accepted` then too. So it is with `layout.Present`, between a mixed restore and its first start (`present-back`, 2 of 2).
- **Cases:** `accepted-back`, `accepted-back together`, `accepted-back salvage`

## rescue-2. A few seconds of a fast clock delete every backup in the folder
- **Promise:** S3-2 (backups are kept 14 days); alerts.md calls `ClockWrong` a warning, with "Set it". The same fault was mended for the change log and for erasures.
- **Trigger:** the first shard's leader is more than `--backup-keep` fast when the schedule looks, which is once a minute.
- **Got:** it backs up at once, and deletes all the others, though none was two minutes old. It has `ClockWrong` raised, so it knows the true date. The one that is left is dated a month ahead, so `erase` then gives 52 days, not 22. With a slow clock nothing is lost, but `erase` then says that the backups are rid of the account tomorrow, while five that hold it stay for 14 days.
- **How often:** 2 of 2, and 1 of 1 on 45b8896. **Control:** the clock stays right.
- **Cause:** `Source.save` (`internal/backup/save.go`) takes `expired` from `time.Now()`, and `backUpIfDue` makes any jump due.
- **Case:** `clock-sweep`, `DAYS=-30 ... clock-sweep`

## rescue-3. A filled salvage serves deactivated accounts and deleted posts that neither of its sources would, and the relay's replay never corrects them (8770d23a)
- **Promises:** ACC-1 (only the host's answer shows an account again), ACC-3, CORE-2 (a revision never falls). The README excepts only "a salvaged repo that no backup has".
- **Trigger:** accounts are deactivated or taken down, or delete a post, after a backup. One block of states is damaged, and the salvage is restored with that backup, from files or a folder.
- **Got:** with the host down, all such deactivated accounts are `active` and served, and the others are `synchronized` at the old revision, with the deleted post. That lasts (watched for 11 minutes), with `live` true, although the relay has those events and lists the accounts as deactivated. Counts are too high, marked only `loss`. With the host up it lasts 1 to 5 s, and so do takedowns.
- **How often:** 3 of 3 down, 2 of 2 up. **Controls,** host down: the backup alone is right in 2 s, by the replay; the salvage alone, and 45b8896, serve none of them.
- **Cause:** `fillLost` (`internal/store/shardbackup/fill.go`) takes the backup's whole state, as active, under the salvage's later place in the stream. It also drops the floor that `beginAgain` had read from the change log (`now.Rev`), which shows that the copy is old.
- **Cases:** `fill down [bucket]`; controls `fill down backup-only|control|release`

## rescue-4. A second salvage keeps the backup from filling any hole (minor)
- **Promise:** recovery.md: "A repo that the salvage knows only by name comes from the backup".
- **Trigger:** `restore one.salvage --with backup --with two.salvage`, where both salvages lack the repo, as two of one disk do.
- **Got:** none is filled in, with no word of that, so repos on a dead host are lost. 2 of 2. **Control:** one salvage.
- **Cause:** `Combine` (`internal/backup/combine.go`) keeps one filler, the next latest.
- **Case:** `fill down twice`

## rescue-5. A changed `--exclusions` still erases an account again, if the list is an export (0973694b)
- **Promise:** erasure.md and the changelog: "If you change it, a node carries out only the new lines". The known issue names only an import and a new node's list; the changelog does advise deleting such lines.
- **Trigger:** the standing list came from `exclusions export`. An account in it is unerased and tracked before the raise. After the raise, another line is added.
- **Got:** the account is erased at the restart. 2 of 2. **Control:** the same list without times.
- **Cause:** `takeOwnList` and `withoutFormerLines` (`internal/settings/formerlist.go`) pass over `Orders`, and an export dates every line, even before the raise.
- **Case:** `dated-standing`

## rescue-6. `restore` refuses a list that has every exclusion, after loading everything, and advises what would lose them (minor; 0973694b)
- **Promise:** backups.md says to save the list after each `erase`, `untrack` or `hide`.
- **Trigger:** that is done, and an account is tracked afterwards. A salvage is restored with an earlier backup.
- **Got:** "empty every node's data directory ... the list is older than the backup ... give the latest list with --exclusions, or --no-exclusions". There is no later list, and the backup's shard needs this one. Both flags together work, which the message does not say.
- **How often:** 2 of 2. **Control:** nobody is tracked. **Cause:** `checkAge` (`internal/engine/restorelist.go`) counts `added` orders.
- **Case:** `list-age`

## rescue-7. After a salvage that lacks a shard, the PostgreSQL sink empties its tables and then exits, and `cursor=empty` is refused for good
- **Promises:** recovery.md (for the sinks: "Nothing. It reloads what may differ"); feed.md ("Empty what you built, and connect with `cursor=empty`").
- **Trigger:** the survivor of four nodes is salvaged, and restored. No disk is damaged. Damage to the consumers' rows does the same, with a backup beside it.
- **Got:** the sink gets `Restored`, **deletes all 120 rows**, gets `CursorLapsed` ("from before the consumer was dropped", which it never was), and exits 1. Our own consumer gets the same for `cursor=empty&replace=true`, with the advice to add `replace=true`. It lasts until the operator drops the consumer.
- **How often:** 2 of 2, and 1 of 1 on 45b8896. **Control:** every shard has a copy, and the sink goes on exactly.
- **Cause:** `writeLapsedConsumers` (`internal/store/shardbackup/salvage.go`) writes no ack. `Consumers.resolve` (`internal/changelog/open.go`) takes `ack.At == 0` for a consumer that never acked, and restarts it at the ack's position, 0, which `Check` finds below `Began`.
- **Case:** `sink-salvage`. It needs `initdb`, `postgres` and `psql`.

## rescue-8. One flipped bit lets a salvage with no repos at all displace a whole backup
- **Promises:** BAK-15; recovery.md: "Each shard comes from whichever backup or salvage has the most of it"; the changelog: "A damaged salvage takes the repos that it lacks from the backup". Only the journal admits that unnamed repos are left out.
- **Trigger:** one bit flips near the end of a table, so all of that table is unreadable. The shard's header is in a newer table, and one repo has committed since the backup. The guide's steps follow: salvage, and restore with the backup, from files or a folder.
- **Got:** "salvage gives shards [0]. backup gives shards []", and **0 of the backup's 900 repos**. Those on dead hosts are lost. A mirror of chosen accounts stays empty with its host up, and answers 0 likes with status 200, **no mark and no alert**. The salvage warned of one range, "between the start and the end"; the restore gave no warning.
- **How often:** 3 of 3, and 1 of 1 on 45b8896. Four random flips emptied a shard in the same way in `saga`. **Control:** the backup alone gives 900.
- **Cause:** `grade.empty` (`internal/backup/grade.go`) is only `Headless`, so `fullest` takes the later copy however little it has. `Fill` needs a repo's name from the owners' rows, which lie in the same table as the states.
- **Also:** with one bad block of records, 28 repos stay `damaged` while their host is down, though the backup has them at the same revision (`pack-flip`). That is marked `parked`. It passes only if no repo of the shard has changed.
- **Cases:** `index-flip [bucket]`, `WATCH=70 ... index-flip chosen up`

## rescue-9. `cluster recover` takes a damaged salvage for "the backup", says nothing of what it lacks, and calls the result whole
- **Promises:** REC-1 (it says what would be lost), REC-3; "An answer is whole, or says that it is not".
- **Trigger:** a shard of a chosen mirror has no copy left. The operator first salvages one lost disk, damaged as in rescue-8, into the folder, which has a whole backup. Then comes `cluster recover`.
- **Got:** "Shards [0] go back to the backup of" the salvage's time, in the control's very words, and `Done.` The shard is loaded from 515 bytes: 0 likes of 900 with status 200, no mark or alert, and "none waits for anything". All were tracked before the backup. It also accepts `--no-exclusions`, which `restore` refuses for such a salvage.
- **How often:** 2 of 2. **Control:** no salvage, 900.
- **Cause:** `backupFor` (`internal/engine/recover.go`) opens the newest manifest, and reads its `Loss` only to judge a surviving copy (`Supersedes`).
- **Case:** `recover-emptied`

## rescue-10. A filled salvage believes keys that were retired since the backup, and applies their forged commits (8770d23a; new since 45b8896)
- **Promises:** B4, CORE-2, CORE-6 ("no key is used on evidence older than the last gap or restore").
- **Trigger:** accounts rotate their keys after a backup, with an `#identity` event, and the mirror reads that. One block of states is damaged, and the salvage is restored with the backup. 20 s later the relay sends commits that are signed with the **old** keys. The directory is up and right throughout.
- **Got:** every filled repo applies the forgery, and is `synchronized`: 63 of 63. All 1,187 other repos refuse theirs. It was the same 11 minutes after the restore (`AFTER=660`). The filled repos also keep their old handles.
- **How often:** 5 of 5 (files, a folder, the host down). **Controls:** the backup alone, the salvage alone, and 45b8896 apply none. Nor does a whole shard from the backup, in a mixed restore or a recovery (`mixed-keys`).
- **Cause:** `fillLost` (`internal/store/shardbackup/fill.go`) copies the backup's identity and `ResolvedAt` under the salvage's header, whose place in the directory's export is past the rotation. `exportCovers` (`internal/actor/identity.go`) then lets the export vouch for that key, and nothing asks for a lookup.
- **Cases:** `fill-keys [bucket|down]`; controls `fill-keys control|backup-only|release`

## What held
- `saga`: seven random runs of commits, moves, keys, statuses, hidden hosts, mixed restores and recoveries ended exact in reads, both apps and the consumers. Some had damaged disks, a relay without its history, the raise, or mixed programs. One more found rescue-7, and one is the first lead below.
- `story salvage`: mixed restores across the raise, with changes of collections, labels and backlinks (one run; another is the third lead).
- `folder-back damage`: a base with a missing, flipped, cut or empty object was backed up whole. Both programs build on, and restore, each other's backups. So do files (`lone-back`).
- `snapshot [recover]`: a shrunken cluster's snapshot did not serve alone. It is a copy that keeps the mark's inode, not a real volume's.
- `backlinks-raise`, `drains`, `recover-reboot`, `lost-disk`, `fresh-export`, `fill hide-host`, `fill-lifted`, and the core tester's `deputy-stream`: one or two runs each.
- A checked run on five nodes with clocks wrong by 2 min and 96 h, pairs of nodes killed, drains and a removal: no broken rule.

## Leads
- A takedown that is in the backup, and was lifted just after it, stays in force after a mixed restore until it is five minutes old, with no mark (`SEED=11 saga damage big aged`, `fill-lifted takedown`).
- One account that moved and was then deleted makes all apps' reads fail for three to four minutes after a recovery, while its check waits (`State.Owed`).
- An unchanged standing list erased an account again that had been let in before the raise, after `recover --no-backup` and a later restore (once: `SEED=4 story salvage file backlinks chosen`).
- On a single node, the error of a refill points to `cluster recover`, which refuses there.
- With `--replicas 1`, a snapshot serves its old data once one peer answers (`REPLICAS=1 ... snapshot`). It may be only of shards with no other copy.
- The checker noted TAP-2 (an older revision after a newer) up to 548 times in a run. Not traced; Tap's new repeats may explain it.
- The cases of mends-1 and mends-3 pass (one run each). That of mends-2 gives no wrong answer, but **labels and search still gave 503 over three minutes after `queryLabels` was back**, when the run was cut short (once: `mends/run.sh listing-down`).
- Not tried: real S3 programs.
