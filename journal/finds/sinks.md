# Finds: clients and connectors (eca5c439)

    BIN=<new programs> OLD=<45b8896's> SRC=<checkout> sinks/run.sh CASE      # CONTROL=1 leaves the trigger out

It needs root, for a network namespace. The harness is that of `feeds`. Causes are from reading.

## sinks-1. Another account's erasure hands a Tap event that is in progress to a second client, and no repeat follows: the app keeps a deleted post
- **Harm:** wrong for good, in silence, with no fault and no timeout.
- **Promises:** TAP-2; tap.md: "A live event waits until the repo's earlier ones are acked"; "If that client acks within ten minutes, each record's newest event comes again, unless the queue has moved to another node".
- **Trigger:** one node, several clients. One takes 15 s (of its 60) over a create whose delete waits. Somebody else in that shard is erased. Another client gets the create and the delete, and the first then applies and acks the create.
- **How often:** 5 of 15. It depends on which client the new hub takes first. **Control:** no erasure (2 of 2 pass).
- **Cause:** `audit` stops the hub with `errErased`. `hub.legacy` (`internal/tap/hub.go`) hands on only doubts that exist already, and none for runs in the state `sent`. In the new queue `r.client` is nil, so `noteSendingLocked` (`doubts.go`) notes nothing. By reading, `errShedEventsDue` and `ErrInterrupted` do the same.
- **Command:** `./run.sh erasure-resends`

## sinks-2. Another account's erasure hangs up on a webhook's overdue request, so the promised repeat never comes
- **Harm:** the app keeps a deleted post. feeds-6 is mended only for `/channel`.
- **Promises:** TAP-9; tap.md: requests "that have timed out stay open for ten minutes: when one is answered, the newest events that overtook it come again".
- **Trigger:** a create is answered after 55 s. Meanwhile another account's erasure ends while any event of its shard is unacked. The mirror hangs up 13 s after the timeout.
- **How often:** 2 of 2. **Control:** no erasure.
- **Cause:** `awaitOverdue` (`internal/tap/webhook.go`) ends with the hub's context, and would tell only the old queue. The next hub inherits the doubt, and nothing can answer it.
- **Command:** `./run.sh webhook-overdue`

## sinks-3. Tap's repeat leaves out an account's `deleted` if the account has returned (688eac1c), or was erased
- **Harm:** the app keeps a post that is gone, or an erased person's post, for good. Comparing `rev` does not help, since no event names that record again, and an identity event has none.
- **Promises:** TAP-2, ACC-8; tap.md as in sinks-1.
- **Trigger:** two clients, and one acks a create after 55 s. Meanwhile (a) the account is deleted and returns without that post, or (b) is erased.
- **How often:** 2 of 2 each. **Control:** it is only deleted, and `deleted` comes again.
- **Cause:** (a) `doubt.latest` (`internal/tap/doubts.go`) gives all identity events one key, so `active` undoes `deleted`, which alone clears the records. By reading, so does any later status. (b) `withoutErased` drops the whole doubt, with its `deleted`, which holds only the DID.
- **Commands:** `HOW=return ./run.sh repeat-lacks-deletion`, `./run.sh repeat-lacks-deletion`

## sinks-4. A Tap app keeps an account's former handle, after another account has taken it (regression, 688eac1c)
- **Harm:** the app has one verified handle for two accounts. By reading that lasts until the new handle answers, or for good.
- **Promises:** TAP-6; tap.md: "a new one is `handle.invalid` after a minute".
- **Trigger:** an account takes a handle whose DNS fails. The directory shows that, and the usual `#identity` event with the handle comes 1 to 15 s later. Within the minute the node restarts, or with no fault another account is erased (`CUT=erase`).
- **How often:** 3 of 3. **Controls:** no restart; the event comes first (`ONCE=1`); and 45b8896 with the whole trigger (`NODE_PROGRAM`).
- **Cause:** the second change is logged with `SameHandle`. `queue.add` (`internal/tap/queue.go`) drops the first unsent, so the saved position passes it, and notes only in memory that the app has not heard. The next hub reads the second alone, and `loosenLocked` (`unchecked.go`) sends nothing for it.
- **Command:** `./run.sh former-handle-stays`

## sinks-5. A stopped shard fails reads by handle of healthy shards' accounts, and has their sites flooded (regression, fa7d76b6)
- **Harm:** 57% of the reads get 503, and one handle's site gets 2,586 requests in 20 s, where the release makes one.
- **Promises:** CLU-7, HAN-1; http.md: "trusts the domain's answer for ten minutes".
- **Trigger:** two of five nodes are down. One verified handle is read 300 times a second. Its account's shard is healthy, and its *name* falls in a shard without a leader.
- **How often:** 2 of 2. **Controls:** the name falls in a healthy shard; and 45b8896 with the whole trigger. Both answer 6,000 of 6,000.
- **Cause:** the last line of `Ask` in `ShareHandles` (`internal/engine/handles.go`) makes a new channel for each read, so none shares a lookup, even one that is under way.
- **Command:** `./run.sh handle-of-stopped-shard`

## sinks-6. After a plain restart, nodes resolve one handle to different accounts again (the rest of K113)
- **Promises:** CLU-1; http.md: "All nodes use the same answer".
- **Trigger:** a domain names a second account that also claims it, and one of three nodes is restarted. In its first moments that node gives the new account. All nodes then give the former, until the lead moves or ten minutes pass.
- **How often:** 4 of 6, and in a random run (`handles-agree`: 368 stale answers). **Control:** no restart.
- **Cause:** `Ask` (`internal/engine/handles.go`) looks the handle up itself when `Led` is false. That is also so while the node has not yet heard from a leader that is well.
- **Command:** `./run.sh handle-goes-back`

## sinks-7. A replayed suspension still turns into `takendown` (minor)
- **Promise:** HTTP-3 ("the true status"), and the fix in bea8c86f to eca5c439.
- **Trigger:** a relay without `getRepoStatus` replays a lifted `suspended`. Consumers are told `suspended`, and seconds later `takendown`, which no server has said.
- **How often:** 2 of 2. **Controls:** no replay; and a relay that answers.
- **Cause:** `TakedownStatus` (`internal/actor/relay.go`) reads only `Heard`, which `endCheck` clears and a listing overwrites. It ignores `Said`, so the second check changes the status.
- **Command:** `MUTE=1 ./run.sh replayed-suspension`

## sinks-8. Idle strangers shut out the sinks and reads that have the password (regression, fa7d76b6)
- **Harm:** the PostgreSQL sink cannot get past one commit of 100 KB, and the admin's `listRecords` and `getRepo` get 503, for as long as the strangers stay.
- **Promises:** RES-1 ("anonymous ones go first"); http.md, the order of refusals.
- **Trigger:** no fault. `--public /subscribe`, and idle Jetstream clients, each with an address of its own, connect until they are refused: 1,321 with lists of DIDs for a budget of 1 GiB. By arithmetic, about 1,100 with no filter do on a node with 1 GB.
- **How often:** 2 of 2. **Controls:** they all share one address; and 45b8896 with the whole trigger.
- **Cause:** `MayStay` lets `Modest` claims fill 13/16 of the pool, but `limitLocked` (`internal/memory/clients.go`) refuses a `Known` claim of over 256 KB above 12/16. Idle clients are never cut off.
- **Command:** `./run.sh modest-crowd`

## sinks-9. Jetstream says `deleted` of a living account that moves before its first load (in 45b8896 too)
- **Harm:** an app that knows the account from another Jetstream purges it, with whatever it keeps beside the records. The records come again with the load. A backfill of the whole network leaves most accounts unloaded for days.
- **Promises:** ACC-2 ("a bare denial reads `deactivated`"; moves purge nothing), B7; the changelog: "A move does not purge an account that has yet to reach its new host"; jetstream.md has `deleted` only for one that "is deleted, erased or untracked".
- **Trigger:** no fault but a load that has not happened yet (the old host answers 503). The DID names the new host 10 s before the account is there.
- **How often:** 2 of 2. **Control:** it is loaded first, and reads `deactivated`.
- **Cause:** `denied` (`internal/actor/account.go`) needs no witness for an unloaded repo, and `NoteUnloaded` (`internal/changelog/unloaded.go`) passes that status on.
- **Command:** `./run.sh unloaded-move`

## sinks-10. An event that times out can go to the same slow Tap client again, and that copy is never made up for
- **Harm:** the app keeps a deleted post. It takes only two clients and one stall, with the defaults.
- **Promises:** TAP-2; tap.md as in sinks-1.
- **Trigger:** one of two clients stalls for 70 s over a create, which is written to its socket again at 60 s. Its first ack frees the delete, which goes to the other client. It then applies and acks its second copy.
- **How often:** 2 of 2, and in a random run (`PAIRS=200 ODDS=20 ./run.sh slow-clients`). **Controls:** a stall of 50 s; one client in the random run.
- **Cause:** `noteSendingLocked` (`internal/tap/doubts.go`) notes a doubt only if `r.client != to`.
- **Command:** `./run.sh same-client-again`

## sinks-11. Counts lose their `partial` mark while a host, or the relay's list of hosts, has never been read
- **Harm:** `getBacklinksCount` answers `{"total":5}` for 100, with no mark, for 30 to 81 s. By reading that lasts as long as the outage, and `Engine.Partial`, Larkfeed and listings are the same.
- **Promise:** concepts.md: "What it has yet to fetch is left out, and the answer says so"; `unloaded`: "or a host for its first listing. With dead hosts, that can last" (0973694b).
- **Trigger:** in a new mirror's first 30 s, (a) one host answers 503, or (b) the relay's `listHosts` does, or only its second page.
- **How often:** 2 of 2 and 3 of 3. **Control:** no 503; every short answer is marked.
- **Cause:** `Listing` (`internal/hosts/firstlisting.go`) uses the count of `status.go`, which leaves out unreachable hosts and listings with an error. It never asks whether `listHosts` has been read to its end.
- **Commands:** `HOW=host ./run.sh short-count`, and `HOW=list` or `HOW=page`

## sinks-12. A count just after `track` lacks that account, and has no mark (minor)
- **Promises:** CLU-2; concepts.md as in sinks-11.
- **Trigger:** a mirror of chosen accounts that has been read within 128 ms, as a busy one always has. `track` returns, and the next count lacks the account with no `partial`: 30 of 30. **Control:** 0.3 s without a read first.
- **Cause:** `noteGaps` (`internal/query/gaps.go`) takes a census from before the request. It allows for `collections set`, and for no other order.
- **Command:** `HOW=track ./run.sh short-return`

## sinks-13. A live Jetstream client stalls behind a crowd that replays the log
- **Harm:** it gets commits 16 to 24 s late, and at times nothing of any shard, while a feed consumer on that node stays within 0.3 s. No loss was seen. 45b8896 does worse under such a crowd.
- **Promises:** FEED-8 (a slow reader "delays none"); the changelog: "A crowd of Jetstream clients does not ... delay commits".
- **Trigger:** 1,200 clients with one DID each connect with a cursor 30,000 commits back. A commit of 200 KB then takes the live client out of the tail.
- **How often:** 2 of 2. **Control:** no crowd (61 ms at worst).
- **Cause:** `newsCalls` (`internal/feed/shardfeed.go`, `readChanges`) is one line for each shard, so each page of the live client waits behind the whole crowd. Inside a change its other shards wait too.
  `passStalled` (`away.go`) also takes that wait for a down shard, and charges more memory. By reading that is why one such crowd had 336 of its clients closed with 1013.
- **Command:** `./run.sh replaying-crowd`

## What held
- `crowd`: three runs of 100 to 200 Jetstream clients of both protocols (11,000 connections), through kills, pauses, drains and stopped shards. None missed a record, or got a hidden account's. `tail-replay` shows nothing of removed accounts.
- `ch-stops`: 52 views, each made after a clean stop among lost and late requests, were exact.
- Nine runs of `fuzz`, between them with restores and resumes, mixed releases, recoveries, `trust-disk`, wipes, lapses, backlogs behind hidden hosts (`BURST`, `FAULTS=hosts`) and late acks (`LATE_ACKS`). No id clashed, and every consumer ended like the mirror or was told.
- `raise-apps` (1.2 million records) and `backlinks-steps`: counts agreed through upgrades, rollbacks, restores and the raise. The scrub called no sound row wrong. No wrong row was planted, and nothing shows how far its pass came.
- `tap-handles`, and `pages` in Chromium. feeds-1, 2, 4, 6, 7, 8 and 10 pass, as do `tap-resumed-ids`, `tap-resume-old-record` and `tap-old-disk`.

## Leads
- By reading, a crowd of Jetstream clients *with* a password starves the sinks as in sinks-8, and `/channel` is shut out with them.
- By reading, clients with `permessage-deflate` need a large claim for each write, so they are cut off well before `MayStay` refuses new ones.
- By reading, a `Top` that was made during a load has no `partial` once the load ends.
- `apps` shows a version that is being dropped as "loading, 25%" for some seconds (seen three times).
- In a new cluster's first second, a Jetstream cursor of the present gets `Jetstream-Lost-Until` (`young-cursor`, 1 of 2).
- Not tried: the npm client, the examples, a Go app of one's own, labels, and cuts of the network.
