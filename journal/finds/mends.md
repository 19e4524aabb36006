# Finds: the fixes after 111da61e (89bf2383 to c94cad89)

    BIN=<newest programs> OLD=<45b8896's programs> SRC=<checkout> mends/run.sh CASE [control]

It needs root, `unshare` and `ip`. Causes are from reading. 7c48af37 came after the runs, and may mend some of the first three.

## mends-1. Listed labels that could not be judged are left out, and reads then open with status 200 (d1ce9d1d)
- **Promises:** LAB-3, LARK-5; labels.md: "While the directory is down, only such labels wait, and `behind_s` grows".
- **Trigger:** a labeler's old labels are only in its `queryLabels`, under its former key. The directory answers 503 while the mirror reads them.
- **Got:** 1 label of 40 with status 200, `loaded`, `behind_s` 0 and no alert. Search shows 39 labelled posts. That lasts for a second pass (22 s for 5,000 labels).
  If the labeler's connection also breaks once (`drop`), there is no second pass: still wrong after two minutes, and by reading for an hour.
- **How often:** 2 of 2, and 3 of 3 with `drop`. **Control:** the directory stays up.
- **Cause:** `compare` (`internal/labels/compare.go`) clears `cut` after a pass in which `take` skipped labels. Only `watchSource` (`reading.go`) sets `owed` for them, later, without `cut`, and only if that connection still lives.
- **Cases:** `unjudged-listing drop`, `FILLER=5000 ... unjudged-listing`

## mends-2. Two minutes of 503 from a labeler's `queryLabels` count as a finished pass
- **Promises:** LAB-3, LARK-5; "An answer is whole, or says that it is not". The rest of feeds-3.
- **Trigger:** the stream says `OutdatedCursor`, and `queryLabels` answers 503 for 135 s.
- **Got:** reads open with 1 label of 40, `loaded` and no alert, and search shows 39 labelled posts. It stays so after the listing is back (watched for 400 s; by reading, an hour).
- **How often:** 2 of 2. **Control:** 60 s of 503.
- **Cause:** after `listTries`, `compare` (`internal/labels/compare.go`) ends the pass as if it had reached the last page: it clears `cut`, and rests.
- **Case:** `listing-down`

## mends-3. After `--accept-partial`, lost labels have no mark (89bf2383)
- **Promise:** recovery.md: "Answers then say that they are partial"; LARK-5.
- **Trigger:** a shard goes back to a backup while the labeler is down. All apps' reads now fail for that, and the error advises `--accept-partial`, which is given.
- **Got:** `queryLabels` gives about 30 of 40, and never has a mark. Search shows the labelled posts, with `loss` for under two seconds, and then with no mark and `live` true.
- **How often:** 2 of 2. **Control:** the backup follows the labels.
- **Cause:** `LostLabels` (`internal/query/labels.go`) asks `Partial()`, so once the loss is accepted `refills.pass` (`internal/engine/refill.go`) goes on, and its `EndRecovery` clears `Accepted`. `labels.find` notes no gap at all.
- **Case:** `labels-recovered accept`

## mends-4. A recovered mirror of chosen accounts loses those tracked before the raise, without the new warning, and calls itself whole (d68c3b2c)
- **Promise:** recovery.md: "the schedule's folder or an exported list brings back what you tracked in the lost time"; "An answer is whole, or says that it is not".
- **Trigger:** 40 accounts are tracked under 45b8896. The mirror is upgraded and raised, and tracks one more. A shard is recovered from a backup older than the tracks, or from nothing with a fresh export. The latter holds for every upgraded mirror, for good.
- **Got:** 27 to 31 likes of 40, with no mark or alert, and "none waits for anything". The line "Nothing tells those shards ..." is not printed. With a backup, no line speaks of tracks.
- **How often:** 4 of 4. **Control:** the tracks follow the raise.
- **Cause:** `LosesTracks` (`internal/engine/recover.go`) takes version 6 and any list for proof that all tracks have rows, but the raise writes none for earlier ones.
- **Case:** `chosen-tracks [backup]`

## mends-5. An app that was exact under 45b8896 counts wrongly for good once a deleted account returns elsewhere (1fa542b5)
- **Promises:** APP-5, B9; `atmirror.Purge` still says "Should it return, the next change starts from nothing". The journal accepts this price, and apps.md has the new rule, but the changelog's "Change these first" does not name it.
- **Trigger:** an app counts accounts, notes that in a private key, takes one off in `Purge`, and leaves the key to the mirror, as the last release's manual says. An account is deleted, and returns at another host.
- **Got:** 2 of 3 accounts, and 1 of 2 after its next deletion. No alert.
- **How often:** 2 of 2. **Control:** it returns at the same host.
- **Cause:** `maySeal` (`internal/shard/change/seal.go`) seals for every app, with no opt-in.
- **Case:** `counted-once`

## mends-6. Before the raise, feeds-3 still shows (minor)
- **Promise:** LAB-3. labels.md lists what differs before version 6, and not this.
- **Trigger:** an upgraded mirror that is not yet raised reads a labeler's `queryLabels` for a stream that has lost its start, and the following node is killed.
- **Got:** 1 label of 40 with status 200 and no alert, until a whole pass has run. **How often:** 2 of 2. **Controls:** after the raise; no kill.
- **Cause:** `send` (`internal/labels/reading.go`) saves `Cut` only from version 6, and a new follower of a labeler that was never heard does not assume it.
- **Case:** `cut-and-kill unraised`

## mends-7. A restored salvage of chosen accounts drops its `loss` mark at once, without the repos (34676ca6; minor)
- **Promise:** recovery.md: "Until they are back, answers carry the reason `loss`". The salvage does say to track them again.
- **Trigger:** a salvage lacks a shard, and is restored with a list that has no tracks.
- **Got:** 28 or 29 likes of 40, with `loss` for 0.2 s, and then no mark. **How often:** 2 of 2. **Controls:** every shard has a copy; a fresh export; a mirror of the whole network.
- **Cause:** the empty shard knows no repo, so `refills.pass` (`internal/engine/refill.go`) finds nothing owed, and clears `Accepted`.
- **Case:** `salvage-short chosen no-list`

## mends-8. A lone node's copy from before the upgrade is not taken for a copy (de6467dd; minor)
- **Promise:** recovery.md: "A single node does the same when it starts on a copy of its directory"; TAP-3.
- **Trigger:** the directory is copied under 45b8896, the node is upgraded, and later put back on that copy.
- **Got:** K105. No alert, one id names two events, and the app keeps a deleted post. **How often:** 2 of 2. **Control:** a copy made after the upgrade, also if written over the files.
- **Cause:** 45b8896 wrote no mark on a lone node, and `copied` (`internal/cluster/mark.go`) takes none for the original. Only the manual can mend that.
- **Case:** `lone-copy release`

## What held
- `seals`: three random runs against a model, on one and three nodes, with values of up to 2 MB: 243 deletions, 180 returns, 89 erasures, 11 kills, and 6 restores on one node.
  Two apps' private keys, Larkfeed's counts and backlinks' were exact. No backup had a purged account's keys, and no disk an erased one's; the same search did find living keys.
- `seals-erased`: sealed accounts that were hidden, untracked or returning, or whose apps were dropped, and restores whose base had their keys.
- `labels-recovered aged`, `cut-and-kill` after the raise, `chosen-changes [down]`, `raise` with a node killed or paused, `takedown-dated`, `stale-deleted`, and the erasures and remade records of `early-deletes`.

## Leads
- Six earlier runs of `seals` stopped because an announced deletion was hidden but not purged within 100 s ("it may have moved"), with the next question minutes away. Most followed a restart. Not traced; the case now erases such an account.
- Jetstream sends the deletes that an unloaded account commits after it was hidden (`early-deletes hide|takedown`; 45b8896 sends none). `changelog/news.go` means readers to get a hidden account's deletes, but erasure.md says that its commits wait.
- recovery.md does not say that a labeler which is down now fails all apps' reads after a recovery.
- Not tried: the end of a seal after seven days, ClickHouse, Tap's resumed ids, deputies, wrong clocks, and all after c94cad89.
