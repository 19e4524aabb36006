# Finds: the fixes since eca5c439 (bd8fa6e1)

`RUN` is `BIN=programs verify/checker/run.sh -big 10`, and `APPS` is `BIN=programs SRC=checkout verify/apps/run.sh`. Both need root, `unshare` and `ip`, and the first `nft`.
The new cases are in `checker/verify.go` and `apps/lab/returns.go`. Causes are by reading; paths are under `internal/`.

## verify-1. A deleted account stays served if its host's clock is ahead of the relay's (regression, 8496b595)

- **Promises:** ACC-1 (an event hides at once); B7.
- **Trigger:** the host's own stream is read, and has an `active` event. The host's clock is 10 or 60 s fast. Within that time the relay announces the deletion, dated by its own clock, while the host answers 502.
- **Got:** 5 of 5 are served 30 s later, `active` and `synchronized`, with no alert. By reading, that lasts until the host answers, a host can open a window of five minutes, and deactivations fare the same. Takedowns do hide.
- **How often:** 2 of 2 (one and three nodes). **Controls:** a right clock; eca5c439 with the trigger.
- **Cause:** `takeFromHost` (`shard/streamhosts.go`) gives `Activated` a date by the host's clock, which may be `maxLag` in the future. `Account` (`actor/account.go`) compares the relay's date with it, and takes the later event for an old one. Capping the date at the event's arrival should mend it.
- **Command:** `RUN -nodes 1 -shards 4 -repos 40 -for 30s -scene dated-return -with deleted -hostskew 60s` (control: no `-hostskew`)

## verify-2. A down node cannot be removed once a live node's removal waits for it (regression, probably f784d55d)

- **Promises:** CLU-10 (`remove` works on a down node); cluster.md: "the move goes on once it is mended".
- **Trigger:** five nodes, of which one is killed. `remove` of a live node answers 409 and names the down one, so the operator removes that.
- **Got:** 409 again: the down node "is still needed" until this is mended: that it is down. Status shows both with no leads and no replicas. They leave only after `--dead-after`.
- **How often:** 5 of 8; eca5c439 2 of 4, without an answer; **45b8896 0 of 9**. **Control:** without the first order it takes 1 s.
- **Cause:** probably the membership group, whose five copies are to become three. `planner.drain` (`cluster/plan.go`) sheds whichever leaving node is first in its place, since `calm` now overlooks lost nodes. If that is the live one, `nextStep` (`tend.go`) waits because the lost node is still a wanted voter, so the group is never `still`, and the lost node is never shed.
- **Command:** `RUN -nodes 5 -shards 8 -repos 20 -scene standstill -away 0s -for 40s -with live` (control: no `-with`)

## verify-3. A former host's takedown still hides accounts that have left it, while their new host is down (the rest of K211, 4097bcf2)

- **Promises:** CORE-7; stream.md: a source that answers `describeServer` as a host "has no say over the accounts that have left it".
- **Trigger:** such a host is a `--relay`. Accounts move away. Later, also 15 s after a plain restart of a node that knew it for a host, it takes down what they left. Their new host answers 502.
- **Got:** 5 of 5 read `takendown` 30 s later, and the relay's commits for them are held back, although `describeServer` was answered 20 ms after the event. With the new host up, they return.
- **How often:** 3 of 3 (one and three nodes, with and without a restart). **Control:** `-args "--relay-is-host http://127.0.0.1:20510"`.
- **Cause:** `HasSay` (`shard/resync/relays.go`) has the source asked only when it first judges such an event or row, and believes that one. The kind is not stored, so each node does so after each start. `DoubtTakedowns` then only asks the new host, and the void entry stands until that answers.
- **Command:** `RUN -nodes 1 -shards 4 -repos 40 -for 30s -scene former-host`

## verify-4. A return brings back an app's copies of purged posts that the account no longer has (the rest of mends-5, 41e72fde)

- **Promise:** the release's apps.md and `Purge`: "The mirror itself removes that repo's private keys", and a return "starts from nothing". The new apps.md allows this outcome, but known-issues.md does not name it.
- **Trigger:** an app keeps a private key for each record. Its `Purge` reads the records to count down, and leaves the keys to the mirror. The account is deleted and purged, and returns at another host without one post.
- **Got:** `Reader.Get` serves that post's bytes again. No later change names it.
- **How often:** 8 of 8 accounts in 4 of 4 rounds. **Control:** a return at the same host.
- **Cause:** `applyReturn` (`shard/change/seal.go`) takes keys as left to the mirror only if the purge did not range over `Ops`.
- **Command:** `APPS returns` (or `returns control`)

## What held
Upgrades from 45b8896, going back before the raise, and backups, salvages and recoveries across it (four runs of `saga`). 38 node faults under the checker. Flipped bits in new records' rows (`memflip`).
Returns of 30,000 keys with kills, and `KeepPrivateKeys`. Purges (4 to 16 s). Dropped and swapped relays. Seldom hosts. A deputy without a copy (362 s). A lost canary (2.5 s).

## Leads
- Not tried: fitness, disk reserves, damage to packs or to a replica's own row, and backlogs of format 1.
- After a damaged salvage, an account whose takedown was lifted since the backup stayed hidden for four minutes (`SEED=5 ROUNDS=2 OLD=release APPS saga damage big`).
- `SEED=9 ROUNDS=2 OLD=release APPS story file collections` failed once, and was neither repeated nor traced:
  - BUG: want 2, got 0 400 {"error":"RepoNotFound","message":"the account is delete: [standing2 hide unerase BACKUP RAISE track hide LIKES=FALSE RECOVER1 track unhide LIKES=TRUE BACKUP post LIKES=FALSE RESTORE] 200 {"did":"did:plc:u45d5wock5y3mbr23q3amdcn","rev":"3n6ojtdh7d722","loaded":false,"records":0,"active":false,"status":"erased","state":"inactive","why":"the account is erased","buffered":0,"re
  - BUG: want 44 posts and 21 likes: 200 {"posts":{"at://did:plc:rz2ud5chqtijyde55pswbkbb/app.bsky.feed.post/3n6ojrhhamw22":{"likes":20,"reposts":null}},"accounts":{},"collections":{"app.bsky.feed.post":42}}
