# Finds: the core, takedowns, labels and partial answers (eca5c439)

`RUN` stands for `BIN=programs audit/checker/run.sh -big 10`, which runs the unchanged `larkfeed` in namespaces of its own (Go, Python, root, `unshare`, `ip`, `nft`).
`-control` leaves the trigger out, and passed for each. Causes are by reading; paths are under `internal/`.

## audit-1. Taken-down accounts are served if the relay's answer takes over 2 s, even if only the mirror's own queue delays it (regression, 7942d171)

- **Promises:** ACC-3; accounts.md: a relay's takedown "hides an account whatever its host says".
- **Trigger:** no fault. A relay has taken accounts down, and says so in its list and in every answer. It then passes on their host's `active` events, which `actor/relay.go` expects (`lifted`: "the relay is still asked"). Either it answers in 2.5 s, or it answers at once but allows 10 requests/s and 200 such events come together.
- **Got:** 5 of 5 served for 36 s, and in another run some still after 90 s; 185 and 170 of 200 served, the last for over a minute. No alert.
- **How often:** 4 of 4 (one and three nodes). **Controls:** a prompt answer; five accounts. 45b8896 passes with the trigger.
- **Cause:** `relayTakedown` (`shard/resync/relays.go`) takes a relay whose entry is `lifted` for a bystander, since it tests `HeldBy`. `askBystander`'s 2 s include the wait for the rate limit's permit, and the timeout counts as no objection.
- **Command:** `RUN -nodes 1 -shards 4 -repos 200 -for 90s -scene busy-relay` (or `slow-relay`)

## audit-2. Labels from a labeler's listing are dropped while a shard has no leader, and reads then open with status 200

- **Promises:** LAB-1, LAB-3, P5 ("a fault can delay an answer, but never change it").
- **Trigger:** the labeler's stream has lost its start (`OutdatedCursor`), so its `queryLabels` is read. Meanwhile a shard has no leader for over 3 s, and the first shard's lead stays put. One SIGTERM restart does it with `--replicas 1`; with three copies, two nodes of five are away for 12 s.
- **Got:** 200 with 5,904 to 5,937 of 6,000 labels (4,884 with three copies and four shards), `loaded: true`, no alert. Watched for 200 s; by reading it lasts until the next pass, an hour at least.
- **How often:** 4 of 4 with one copy, and 1 of 10 with more. In the other nine the pass began again, as the first shard's lead moved. **Control:** no shard stops.
- **Cause:** `Send` (`engine/labels.go`) ignores the shards that `gather` skipped. A listed label has no number, so the shard's next batch still follows its place (`reading.send`, `labels.Apply`), and `compare` has already moved its cursor on. It then clears `cut`.
- **Command:** `RUN -nodes 3 -repos 40 -args "--replicas 1" -away 10s -for 30s -scene labels-skipped`

## audit-3. A returning relay's old deactivation still hides an account whose return came on its host's own stream (t-record-5 is mended only for two relays)

- **Promises:** the changelog's "A late relay's old deactivation does not hide an account that has returned"; accounts.md: such an event "only has the host asked"; B7.
- **Trigger:** the one relay is down, so the host's stream is read. Accounts are deactivated, return, and are served again. The host goes down, and the relay comes back and replays.
- **Got:** none of them is served 60 s later. They read `deactivated` until the host answers.
- **How often:** 2 of 2 (one and three nodes). **Control:** a second relay brings the events first (`-control -relays2`).
- **Cause:** only `Repo.Account` sets `ActivatedOn`. `takeFromHost` (`shard/streamhosts.go`) drops the event's date, and a host's answer sets none.
- **Command:** `RUN -nodes 1 -shards 4 -repos 60 -scene old-deactivation`

## audit-4. A count that begins after `track` has returned lacks the account, and has no `partial` (minor)

- **Promises:** P5: "whole, or says that it is not", and "a read shows every write that was saved before it began". A program that tracks an account and polls until the mark has gone takes the first answer.
- **Trigger:** plain use. The node has served any count in the last 128 ms (2 ms a shard), as a busy one always has.
- **How often:** 40 of 40 counts (one and three nodes). **Control:** wait 300 ms.
- **Cause:** `noteGaps` (`query/gaps.go`) uses a census from before the request. It makes up for that only after `collections set`.
- **Command:** `RUN -nodes 1 -shards 64 -repos 20 -args --chosen -scene track-unmarked`

## audit-5. A host that is down at its first listing leaves counts short with no mark (minor)

- **Promise:** concepts.md: `unloaded` means "... or a host for its first listing. With dead hosts, that can last." journal/whole-answers.md says the opposite, and no page for users does.
- **Trigger:** a new mirror. One host of the relay's `listHosts` answers 502, and the relay has no `listRepos`.
- **Got:** 136 of 172 posts after 40 s, with no `partial` and no alert.
- **How often:** 2 of 2. **Control:** that host's listing is only slow.
- **Cause:** `owner.report` (`hosts/status.go`) leaves unreachable and failing hosts out of `Listing`, which is all that `hosts.Service.Listing` tests.
- **Command:** `RUN -nodes 1 -shards 4 -repos 30 -scene down-unmarked`

## audit-6. Jetstream replays an account's records to new clients after `untrack` has returned (regression, 0d634703)

- **Promises:** ACC-12, JET-4 ("even a replay leaves out its records"), CLU-2; `feed/joining.go`: "It must meet every hiding that was answered before it came".
- **Trigger:** plain use. The node has another reader, so its tails are in memory. A client connects with a cursor after the order has returned, when other reads already refuse the account.
- **Got:** the whole record, until the purge ends: 0.3 to 1 s for 40,000 records. With accounts of under 50 records, 14 connections in 99 rounds of orders.
- **How often:** 6 of 6 orders (one and three nodes), and both random runs. **Control:** `hide` of an idle account. 45b8896 passes both scenes. `erase` passed.
- **Cause:** a new reader now begins in the tail (`joinTail`), where `changelog.Follow` sees only log entries, not the account's state. The order is confirmed when the state is saved, but its entry is logged only when the purge is published.
- **Command:** `RUN -nodes 1 -shards 4 -repos 8 -scene purged-replay`; at random, `RUN -nodes 4 -shards 8 -repos 30 -overlap 0 -for 100s -scene cold-tails`

## What held

`checker/` is ledger's, with a labeler, DNS and the new scenes (`labels.go`, `names.go`, `partial.go`, `tails.go`). It caught all 13 planted errors.

- Eight recorded runs on 2 to 6 nodes (99,000 commits; kills, pauses, cuts, wipes, old disks, drains, removals, five copies, two failing relays, slow consumers) showed no lost confirmed write and no wrong record.
  Seven broke no rule. The one with `-backlog` hides accounts that two rules take to be never hidden (JET-2's missed events, TOP-1's length), and both fired; those flags were not traced one by one. Its consumers' end states were right.
- `-scene names` (three finished runs): no wrong handle, and labels and `/v1/labels` ended exact through 129 erasures. It prints BUG for the first lead. A fourth run stalled after a wipe beside a restart, which looks like K122.
- `-scene cold-tails`: hopping Jetstream clients with `wantedDids` missed no commit.
- `regrow` (an old lone disk after regrowth), `stories -lateby 15s`, `probes`, `restart-unmarked`, `hidden-replay`, `two-readers`.

## Leads

- While frequent `unerase` has a history read again, new labels are served beside ones retracted up to 47 s before. They settle.
- `live` was true 21 s after the last event, at the end of the `-backlog` run. The stream may still have been replaying.
- With one slow Tap client, older revisions follow newer on one connection (a note in every run). They may all be repeats after a timeout.
- Two accounts were still `takendown` a minute after runs with relay gaps. That fits the five minutes in accounts.md; not confirmed.
- By reading: audit-6 also covers a tombstone's purge, and lasts longer for a long list. A handle's owner that alone lacks DNS fails that handle on all nodes.
- Not tried: power cuts, wrong clocks, webhooks, sinks, backups, upgrades, access control, speed.
