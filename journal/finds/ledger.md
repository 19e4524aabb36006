# Finds: the core, probes, drain and takedowns (111da61e)

`RUN` stands for `BIN=programs ledger/checker/run.sh -big 10`, which runs the unchanged `larkfeed` in namespaces of its own (Go, Python, root, `unshare`, `ip`, `nft`).
`ONE` is `-nodes 1 -shards 4 -repos 20`, and `SIX` is `-nodes 6 -zones 3 -repos 30`. `-control` leaves the trigger out. Causes are by reading; paths are under `internal/`.

## ledger-1. A host's suspension that ends during a gap keeps the account hidden, if the relay cannot be asked (new in de8277fd)

- **Promises:** P3, B5, B9. The manual excuses only a relay that "is down". This one is up, and carries the account's commits.
- **Trigger:** the relay has a stream, and answers 501 to other methods. A host suspends an account, and lets it back during a gap in that stream.
- **Expected:** served once its host calls it active. **Got:** still `takendown` after 12 min, with 856 signed commits held and no alert. Neither `resync`, nor `untrack` and `track`, brings it back.
- **How often:** 2 of 2 (watched for 12 and 20 min).
- **Control:** the lifting comes after the gap: shown in 2 s. 45b8896 shows it in 2 s with the trigger.
- **Cause:** `echoed` is gone (`actor/relay.go`), so the host's own takedown stands as the relay's. `relayTakedown` (`shard/resync/relays.go`) takes `ErrNoAnswer`, which includes `ErrNoMethod`, for "it stands". By reading, a relay that answers `RepoNotFound` does the same.
- **Command:** `RUN ONE -scene bare-relay -for 720s`

## ledger-2. If a relay's answers are one second behind its stream, its lifting event is undone for up to five minutes (new in de8277fd)

- **Promise:** accounts.md: "Its event lifts one at once. Its answers and its list may lag"; P4.
- **Trigger:** no fault. A host takes an account down for 10 s. For 1 s after the lifting event, the relay's `getRepoStatus` still says `takendown`.
- **Expected:** served in seconds. **Got:** hidden for 4 min 50 s, while host and relay call it active and it commits.
- **How often:** 2 of 2. **Control:** no lag. 45b8896 passes with the trigger.
- **Cause:** the check that the event causes gets the stale answer, and `Decided` makes `lifted` into `told` again. `TakenDownAt` outlives the lifting event (`noteEvent`, `actor/relay.go`), so `DoubtsLifting` refuses every true answer until five minutes after the takedown.
- **Command:** `RUN ONE -scene late-lift -for 660s`

## ledger-3. Two nodes that cannot dial out of their zone stay ready, and fail every read (record-2 is mended only for a lone node)

- **Promises:** OPS-4, FIT-1; the changelog's "`/readyz` ... take account of broken links".
- **Trigger:** six nodes in three zones. One zone's outgoing peer connections are dropped, as by a subnet's firewall rule. Incoming ones, and those inside the zone, work.
- **Expected:** 503 from `/readyz`. **Got:** 200 for the 60 s watched, while 20 of 20 reads there time out (5 s) and none fails elsewhere. Status names no node or zone.
- **How often:** 2 of 2. **Control:** cut both ways, it is unready and named.
- **Cause:** `watchOwnCalls` (`cluster/fitness.go`) is content if any one peer answers, and the zone's other node does.
- **Command:** `RUN SIX -scene mute-zone`

## ledger-4. With zones, `drain` still hangs in silence while the zone's other node is down (minor; core-7 is mended only without zones)

- **Promise:** CLU-10; cluster.md: "`drain` fails ... as when another is down".
- **Trigger:** six nodes in three zones. One has been down for 20 s, and the other of its zone is drained.
- **Expected:** an end, or `StillNeeded`. **Got:** no answer in 70 s. By reading it waits out `--dead-after`.
- **How often:** 2 of 2. **Control:** with all up it ends in 0.4 s.
- **Cause:** `whyUndrainable` (`cluster/release.go`) sees only down nodes that share a group with the drained one. Here the down node is the destination, for which `candidate` (`cluster/plan.go`, `soon`) waits.
- **Command:** `RUN SIX -scene drain-mate -for 70s`

## ledger-5. A small second relay is asked about every account that it does not carry, every 90 s (new in 11541c2a and 7521221b)

- **Promise:** no rate limit is passed. accounts.md paces routine questions by the mirror's size ("a second for every ten accounts") only where no list is read; this case has no such bound.
- **Trigger:** plain use. The second relay lists ten accounts of the mirror's 612. Nothing commits or fails.
- **Got:** 602 `getRepoStatus` calls every 90 s, 1,806 in five minutes. By reading, a large mirror never stops asking, at up to 200 a second for each shard or the relay's limit.
- **How often:** 2 of 2. **Control:** that relay lists all: 0. 45b8896 asks 0 with the trigger.
- **Cause:** `rest` (`hosts/relay.go`) counts a gap at a period set by the length of that relay's list, and each gap starts a review of all the mirror's repos (`reviewRelay`, `shard/review.go`).
- **Command:** `RUN -nodes 1 -shards 4 -repos 600 -relays2 -scene small-relay`

## ledger-6. Five seconds of a wrong clock end an erasure's wait for counting consumers, whose cursors then lapse

- **Promises:** ACC-8 ("gets a day"), FEED-4; "No promise depends on a clock". The mend of t-record-8 holds for trims only.
- **Trigger:** twelve accounts are erased while a counting consumer is away for 45 s. One node of three is 25 h fast, or slow, for 5 s.
- **Expected:** it gets the deletes. **Got:** `CursorLapsed`, so it must start again from nothing.
- **How often:** 3 of 3 (two fast, one slow), and in a random run. **Control:** an offset of 0.
- **Cause:** `dueErasures` (`shard/erase.go`) takes the age from one reading of the machine's clock, `time.Since(...).Abs()`, and not from `logAge`.
- **Command:** `RUN -nodes 3 -shards 8 -repos 30 -skews 25h -scene clock-erase` (the offset is in that process's own vDSO: `checker/clock.go`)

## ledger-7. Four earlier finds still show, and `docs/known-issues.md` does not list them

Their promises and causes are in `journal/finds/`.

| Find | Now | Command |
|---|---|---|
| core-2: an uneven second relay holds back backfill | 387 and 365 of 2,000 loaded in 45 s | `RUN -repos 60 -nodes 1 -relays2 -scene uneven-relay` |
| core-5: a deputy reads no host's stream | 19 repos in healthy shards are watched, and are not in step after 30 s (2 of 2) | `RUN -repos 60 -nodes 5 -scene deputy-stream` |
| core-6: the directory's `Retry-After` is ignored | 7 and 8 requests in 40 s | `RUN -repos 60 -nodes 5 -scene directory-pause` |
| ops-6: `remove` waits in silence for another down node | No answer in 60 s (3 of 3), though the shards serve. These are the steps that status now advises. With `removeC` added it ends in 10 s. | `STEPS="killB new removeB" RUN -nodes 3 -shards 8 -repos 24 -scene pair` (read its line `remove`) |

## What held

- Seven recorded runs on 3 to 6 nodes: kills, pauses, cuts, drains, removals, wipes, old disks, power cuts, five copies, two relays, slow consumers and wrong clocks. None showed a lost confirmed write or a wrong record. Five broke no rule.
  - The run with wrong clocks showed ledger-6, and the first lead below.
  - One stopped for eight minutes (K122: a wipe just after a power cut of all), until `trust-disk`. The checker then flagged consumers' refusals, and accounts that were shown for seconds while the backlog was replayed. Those flags were not traced one by one.
- `-scene pair`: 30 random ways to replace a lost voter of two all served again, and kept their confirmed orders.
- `-scene probes`: 26 random sets of broken links on 3 and 4 nodes. No ready node failed its reads, and no stop that `/restartz` or `drain` had allowed stopped the reads on the ready nodes.
- `-scene stories`: about 1,100 random histories of accounts on two relays, also with skipped events, lists of active accounts only, and `--chosen`. All were right within about five minutes.
- The scenes of record-1, -2, -3 and -5, and t-record-1, -2, -6, -7 and -8 pass (one run each).

## Leads

- With clocks that jump both ways beside kills and drains, search and backlinks came out of order, and Jetstream signalled a loss. One slow clock alone does not misorder search (`-scene clock-search`).
- `drain` gave no answer in 25 s under 3 of 13 sets of broken links on four nodes, while reads worked.
- After 17 disputes, a dropped relay's takedowns took 196 s to end, where fewer took 3 s (`-scene dropped-relay`, once). By reading, `dispute` can then wait six hours; what ended it sooner is not known.
- By reading: commits and listed rows from a new host do not set `Hosted`, so a moved account's unannounced deletion may wait 14 days.
