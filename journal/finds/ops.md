# Finds: the operator's tools and the upgrade from 45b8896

    cd ops; BIN=<newest programs> OLD=<45b8896's programs> python3 -B SCRIPT [control]

Causes are from reading.

## ops-1. Taking a canary back sends the *new* admin password to the webhook, and the webhook then refuses every event
- **Promise:** UPG-2 (a node can go back), and the changelog's "A webhook is sent only `TAP_ADMIN_PASSWORD`". It undoes the fix of K137.
- **Trigger:** upgrade as CHANGELOG.md says (`TAP_ADMIN_PASSWORD` = the old password, `ATMIRROR_PASSWORD` new). Go back as upgrading.md says ("restart it with the old program").
- **Got:** the release starts without a word, and posts with the new admin password. The receiver learns it, and answers 401.
- **How often:** 3 of 3 (05597703). **Control:** a restart with the new program.
- **Cause:** the release ignores `TAP_ADMIN_PASSWORD` once it has a password. Only the pages can mend it: say to put the old settings back with the old program, or advise `http://admin:OLD@host/` as the webhook's URL, which by reading both programs honour.
- **Script:** `rollback_webhook.py`

## ops-2. Before the raise, `cluster recover` knows that a copy is old, and still says that it lacks only "the last acknowledged writes"
- **Promise:** REC-1, and recovery.md's new table. The fix of quorum-7 is silent for as long as an upgraded cluster keeps its way back.
- **Trigger:** three release nodes (`--chosen`) all get the newest program, with no raise. C stops, 18 repos are tracked, A and B are lost, C starts.
- **Got:** the dry run has no warning of an old copy, nor that exports and apps' reads will fail. After `--yes`, 2 of 20 repos are left, and `export` is refused.
- **How often:** 2 of 2 (9b796669). **Control:** with the raise, both warnings are printed.
- **Cause:** `internal/engine/recover.go:89` fills `MayBeOld` only at version 6, while `BeginRecovery` acts on `IsCurrent` at any version.
- **Script:** `recover_unraised.py`

## ops-3. An upgrade with unchanged settings lets the read password delete repos (minor)
- **Promise:** SEC-3 (no change with the read password).
- **Trigger:** `TAP_ADMIN_PASSWORD`, which the release ignores, is set and equals `ATMIRROR_READ_PASSWORD`. There is no webhook. Any other leftover value should come alive too; the changelog warns only users of webhooks.
- **Got:** `POST /repos/remove` with the read password gives 200, and the repo is no longer served.
- **How often:** 2 of 2 (9b796669). **Control:** the release gives 403.
- **Cause:** `Access.Validate` (`internal/server/access.go`) does not compare `TapPassword` with `ReadPassword`; only `Webhook.Check` does.
- **Script:** `read_password.py`

## ops-4. A backup that overlaps a plain `export` keeps its temporary consumer, and the restored mirror has a critical alert for it (minor)
- **Promises:** EXP-3 (only `kill -9` leaves a consumer), OPS-8.
- **Trigger:** `backup` while an export runs; the export succeeds; restore.
- **Got:** consumer `export-XXXXXXXX`, which nobody owns, with a growing backlog and `ConsumerRestored` (critical), until it is dropped by hand.
- **How often:** 2 of 2 (9b796669). **Control:** the backup follows the export.
- **Cause:** `Request.Temporary` is not stored, and only the command drops the consumer (`cli/export.go`).
- **Script:** `export_ghost.py`

## ops-5. A whole export now exits 1 if its credentials may not delete (minor; new in 68955a74)
- **Promise:** none strictly, since export.md points to credentials that may delete. It is a change from the release that the changelog lacks.
- **Got:** all files and `export.json`, then exit 1 and a leftover `unfinished-XXXXXXXX`. Shown on the harness's own S3, which answers 403 to deletes.
- **How often:** 2 of 2. **Control:** the release exits 0. **Cause:** `tidy` in `cli/exports3.go` must delete the claim.
- **Script:** `export_no_delete.py`

## ops-6. `remove` of a down node waits in silence for another down node's `--dead-after` (minor; in the release too)
- **Promise:** CLU-10 (`remove` works on a down node). The guide's only reason to wait is a lack of room.
- **Trigger:** `--replicas 5`, two nodes are killed, and one is removed. Every shard has its leader.
- **Got:** no output for 46 s with `--dead-after 45s`; with the default, still waiting at 50 s (3 random runs).
- **How often:** 2 of 2, and 1 of 1 on the release. **Control:** one node down, 3 s.
- **Cause:** `calm` (`internal/cluster/plan.go`) wants every other replica up, dead or lost, even to shed one that is down.
- **Script:** `remove_waits.py`

## ops-7. Settings: wrong exit status, and `node` loses to `listen` (minor)
- **OPS-1:** `shards = 9999`, `replicas = 9`, a bad `zone`, `join` without `peer-listen`, and a negative `dead-after` exit 1, not 2. `Validate` leaves them to `cluster.Config.check`. Control: a negative `feed-keep` exits 2.
- **configuration.md** ("`--node`, or else at the setting `listen`"): with `node` in the file and `ATMIRROR_LISTEN` set, commands call the latter (`variables` in `cli/config.go`).
- **How often:** 2 of 2. **Script:** `settings.sh`

## What held
No confirmed write was lost within the promises.
- `checker/` is the record tester's, with `upgrade.go` added: canary, rollback, all nodes, one back, refused raises, the raise. Three runs, 20,600 commits, 88 faults and restarts: 3 and 4 nodes on 05597703, and five copies on 37207209. It reported no broken rule, only its notes.
- `procedures.py`: random restarts, wipes, moves, replacements and removals with 3 to 5 copies, among mixed programs (37207209). It found only ops-6.
- `members.py`: nine of the guides' procedures, among them the release's SeaweedFS backups restored by the newest code, taken back, and raised.
- `export_midway.py`: four exports of 1.9M records, paused across commits, orders, a narrowing, an upgrade, the raise and a removal. Each was as at its start, and both feeds went on exactly.
- `release_backups.py`: a chain of the release's files, and one that crosses the raise, restored equal on a757cc38, and the release's cursor went on.
- `chain_old_disk.py`: after a disk goes back, a backup of changes is refused (file) or made whole (bucket).

## Leads
- In the first checker run, the last status said 6,292 records where the checker had 6,287. Not traced. It also had 9.4 s of lag at a swap, which may have overlapped a fault.
- By reading, an order through a node that lacks `--backup-to`, as during a rolling change, is confirmed before the folder has it.
- By reading, a release survivor reports `Trusted` by the old rule, so a recovery among mixed programs may take an old copy for current.
- By reading, if the upload of `export.json` fails but arrives, its consumer is dropped while the export looks whole.
- A drained node that gets a new disk at its address is no longer drained (seen once).
- The release's `restore --check` calls a version 6 backup whole, and its `restore` refuses it (seen once).
- `dids = ""` and `collections = []` in the file start without a word; by reading they mean the whole network.
- Version 6 was still getting its formats. Rerun `BIN=... OLD=... checker/run.sh -overlap 1 -faults kill,pause,cut,term` on the final code.
