# Finds: the operator's tools and the upgrade from 45b8896 (111da61e)

    cd admin; BIN=<newest programs> OLD=<45b8896's programs> SRC=<checkout> ./run.sh CASE [control]

It needs root, `unshare` and `ip`. Causes are from reading.

## admin-1. With `--backlinks`, taking four or more nodes back one at a time stops commits
- **Promises:** UPG-2 (no stop, and "take any node back" until the raise), P4.
- **Trigger:** all nodes are upgraded, with no raise. The index's version 2 is built, and version 1 dropped. The nodes go back one by one, each after `/restartz`.
- **Got:** a shard whose three copies are all back applies nothing until the cluster's last node is back: 15 of 40 commits still waited after 70 s. Its leader fails `/readyz` and `/restartz`, which the guide says to await before the next restart, and advises `apps drop`. At any size, a node that is back answers backlinks with 503 while any new node remains. The changelog warns of neither.
- **How often:** 5 of 6 (four and five nodes); the run that passed took three nodes back within a second. **Control:** no `--backlinks`.
- **Cause:** `Registry.Retire` (`internal/shard/apps/versions.go`) drops version 1 before the raise. `replaces` then waits while `Cluster.Overtaken` (`internal/cluster/leads.go`) finds any newer member, even one with no copy of the shard. That half is in the release, so only keeping version 1 until the raise, or the guide, can mend it.
- **Case:** `NODES=4 ./run.sh roll-back`

## admin-2. After a recovery from a backup, labels are short with status 200, and Larkfeed shows labelled posts
- **Promise:** "An answer is whole, or says that it is not. What the mirror has lost makes reads fail" (concepts.md); LARK-5.
- **Trigger:** posts are labelled after the backup, and a shard is recovered from it.
- **Got:** `queryLabels` gives 28 to 32 of the 40 that it had served, with no mark, even while apps' reads still fail. Once the repos are back, search shows 8 to 12 labelled posts, with no mark and `live` true. With the labeler down that lasts, and in the first 25 s no alert names it. With a healthy labeler and 60,000 labels since the backup it took 15 s, under `LabelsBehind`; with 39, one second.
- **How often:** 4 of 4. **Control:** the backup follows the labels.
- **Cause:** `labels.Find` (`internal/labels/reads.go`) trusts the backup's `HeardAt`. It does not ask `CheckWhole`, and `refills.pass` (`internal/engine/refill.go`) does not wait for labels.
- **Case:** `labels-go-back [healthy|up]`

## admin-3. `cluster recover` refuses the mirror's own export from about 82,000 lines, which now include every tracked account
- **Promise:** recovery.md, step 2; erasure.md ("Keep them, since a restore or a recovery repeats them").
- **Trigger:** a mirror with no bucket tracks, or untracks, 100,000 accounts. Two of three nodes are lost. `cluster recover --exclusions` gets the output of `exclusions export`.
- **Got:** "request body too large", and the shards stay down. The way round, `--no-exclusions` and a later import, would open the shards without the orders, and an import takes no tracks or liftings.
- **How often:** 3 of 3. **Controls:** 80,000 pass; the release passes with 100,000 untracked.
- **Cause:** `recoverCmd.Run` (`cli/recover.go`) sends one request, of about 102 bytes an order, against `httpjson.MaxBodyBytes` (8 MiB).
- **Case:** `long-list [untrack] [release]`

## admin-4. With `--backlinks`, stopping or losing the canary stalls all of its shards for 8 s
- **Promises:** P4 with one node down (TIME-3), UPG-2, OPS-2.
- **Trigger:** one node is upgraded, and later gets SIGTERM or SIGKILL and stays away for 8 s. The cluster is nearly idle.
- **Got:** commits took 8.0 to 8.2 s. With three nodes that is every shard. The built version 2 is dropped too.
- **How often:** 3 of 3. **Control:** no `--backlinks`, 0.06 s.
- **Cause:** `Cluster.yield` (`internal/cluster/leads.go`) waits `yieldTime` for a voter that is ahead even if it is not live. This release's new version of backlinks brings that into a plain upgrade.
- **Case:** `canary`

## admin-5. A restored salvage that lacks a whole shard gives short counts, listings and exports, with no mark
- **Promise:** concepts.md, as in admin-2. The journal has "`unloaded` ignores unfinished listings"; no page for users has it.
- **Trigger:** the survivor of four nodes is salvaged ("shards [1] are empty") and restored. `listRepos` takes 15 s.
- **Got:** 31 or 33 likes of 40, status 200, no header, no `partial` from `export`, `unloaded: 0`, and after the first seconds no alert, until the listing comes. `live` was false, on a silent stream.
- **How often:** 2 of 2. **Control:** every shard has a copy.
- **Cause:** a restore sets no `Recovered` for what `backup.Loss` names, and `readGaps` (`internal/query/gaps.go`) counts only known repos.
- **Case:** `salvage-unmarked`

## admin-6. Before the raise, `--accept-partial` leaves short answers and exports unmarked
- **Promise:** recovery.md ("Answers then say that they are partial"). The changelog does not mark this fix with (6).
- **Trigger:** an upgraded, unraised mirror recovers a shard from nothing while the host is down. It is a chosen mirror, or its relay has no `listRepos`.
- **Got:** 27 to 29 likes of 40, with no mark and no alert. The export says nothing.
- **How often:** 3 of 3. **Control:** after the raise, `loss`.
- **Cause:** `refills.accept` (`internal/engine/refill.go`) sets `Accepted` only at version 6, and the command does not say so.
- **Case:** `accept-unraised chosen|unlisted`

## admin-7. A list that `exclusions import` refuses has already erased accounts (minor)
- **Promise:** erasure.md ("A line with no time refuses the list if you have lifted that order"), ACC-11.
- **Trigger:** a list has dated lines, as an export has, and one undated line that was lifted.
- **Got:** exit 1 with the refusal alone, and the dated erasure is carried out.
- **How often:** 2 of 2. **Control:** with no dates, nothing is done.
- **Cause:** `partsOf` (`cli/exclusions.go`) sends the dated lines first, in requests of their own.
- **Case:** `refused-import`

## admin-8. One dated line makes `restore` raise the version for good, without a word (minor)
- **Promise:** UPG-2; internals/backups.md ("It has its backup's shard count and cluster version").
- **Trigger:** a mirror that was never raised is restored with a hand-written list that fills in `ordered_at`.
- **Got:** version 6, and the release refuses the directory.
- **How often:** 2 of 2. **Control:** no date.
- **Cause:** `restoreList.left` (`internal/engine/restorelist.go`) takes any date for proof of a raise.
- **Case:** `restore-raises`

## What held
- The ops tester's checker on the newest code: canary, rollback, all nodes, refused raises, the raise; 13,670 commits and 21 faults. No wrong answer or loss. It noted three lags of 11 to 16 s, on shared cores, not traced.
- `story`: five random runs of orders, commits, labels, backups, restores and recoveries against a model, four of them across the upgrade. They had standing lists, chosen accounts, changes of collections, backlinks, and the release's mistyped DIDs.
- One run each: `export-damage`, `collections-go-back`, `relay-unlisted`, `roll-back dies`.

## Leads
- `SEED=2 story file chosen` (once): a `track` from before the raise has no `#added` line, so a later `recover --no-backup --exclusions` loses the account, and calls the mirror whole. The guide admits the loss, but not the missing mark.
- By reading, after `unerase` reads open before the pass over `queryLabels`, so a label that only the listing has is missing.
- Not tried: the status pages in a browser, damaged salvages, a rollback in the middle of a recovery, real S3 programs, signal mirrors.
