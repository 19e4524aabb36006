# Finds: the fixes to Tap, Jetstream, the feed and handles (bf698055 and ecdd9870)

    BIN=<new programs> OLD=<45b8896's> SRC=<checkout> outlets/run.sh CASE      # CONTROL=1 leaves the trigger out

It needs root, for a network namespace. The harness is that of `sinks`, with the new cases in `outlets*.go`. Causes are from reading.

## outlets-1. A plain restart cuts a rebuilding repeat short: the Tap app loses a living account's records (regression, 79d8bc40)
- **Harm:** the app keeps 3 of 107 records that it had acked, for good and in silence. Comparing `rev` does not help, since `deleted` has none.
- **Promises:** TAP-2; tap.md: "Delivery is at least once".
- **Trigger:** two clients. Within ten minutes an account has a late ack, is deleted and returns, and has another late ack. The repeat sends `deleted` again, and the node is restarted before all records have followed.
- **How often:** 2 of 2. **Controls:** no restart; no first late ack (`FIRST=0`); 45b8896 with the whole trigger.
- **Cause:** `sweep` (`internal/tap/queue.go`) holds the saved position only while `d.open()`. A doubt that has been answered goes on collecting `later`, deletion included, while the position passes. `doubtLocked` (`doubts.go`) then opens it again with that stale `later`. Starting a closed doubt afresh would mend it.
- **Command:** `./run.sh rebuild-cut-short`

## outlets-2. A single Tap client that has acked everything falls out of a short log (regression, 79d8bc40)
- **Harm:** 410 `CursorLapsed`, so the app must start from nothing. It takes a log that holds under ten minutes. With a longer one the consumer only reads as behind.
- **Promise:** tap.md: only an event "that is never acked" makes the consumer fall out.
- **Trigger:** `--feed-keep 1m`. The only client's connection breaks once over an event, which it acks on the next. That account is then deleted and returns.
- **How often:** 2 of 2. **Control:** the connection does not break.
- **Cause:** the lost ack stays `owed`, so `sweep` holds the position for all of `doubtFor`. Unlike `checkPatience`, that is not bounded by `LogAge`.
- **Command:** `./run.sh rebuild-holds-position`

## outlets-3. After one broken Tap connection, an idle cluster sends itself 50 MB a second (regression, f0f039f8)
- **Harm:** 25 MB a second to each peer, against 0.3 in all without it. By reading that lasts ten minutes, and can reach 64 MB a second for each peer.
- **Promise:** the fix's own bound: "each node gets up to 2 MB a second", "A copy holds 1 MB".
- **Trigger:** three nodes, one client, the defaults. Its connection breaks once over an event. That account then has 20 MB of events.
- **How often:** 2 of 2. **Control:** the connection does not break.
- **Cause:** `queue.bequest` (`internal/tap/bequest.go`) exempts the first repo from `bequestBytes`, and `saveAcks` sends the whole copy twice a second, changed or not.
- **Command:** `./run.sh big-bequest`

## outlets-4. A single node's plain restart still leaves a Tap app with deleted posts, and the manual now names no exception
- **Promises:** TAP-2; tap.md: "If that client acks within ten minutes, each record's newest event comes again".
- **Trigger:** one node, two clients, the defaults. Creates take 26 s of their 60, and their deletes wait. The node is restarted meanwhile, and the acks go over the new connection.
- **How often:** 2 of 2 (12 of 12 posts). **Controls:** no restart; three nodes.
- **Cause:** the bequest is only in memory (`Service.Close` forgets it). The journal says so under "Left", but tap.md dropped its "unless", and known-issues.md names only a move to another node, which is mended. By reading the same holds for any cluster before version 6.
- **Command:** `NODES=1 HOW=restart TIMEOUT=60 ./run.sh hub-moves`

## outlets-5. Two slow events of one account are repeated for ever, and keep Tap's clients busy (regression; wider since 233ea376 and 79d8bc40)
- **Harm:** with no fault and no new event, 27 copies in 80 s and no end, where 45b8896 sends 4 or 5. If the slow event is a returned account's `deleted`, the app wipes that living account again and again.
- **Promises:** TAP-2; tap.md: an event comes again "with no ack", or once after a late one.
- **Trigger:** the app needs a third longer than the timeout for each of two events of one account, and acks every copy. It has two clients, or **one**, if a second was ever attached for a moment, as in a deployment.
- **How often:** 2 of 2 in each of three forms. **Controls:** one slow event; one client that was always alone; 45b8896 with the whole trigger.
- **Cause:** the repeat times out too. The first case of `noteSendingLocked` (`internal/tap/doubts.go`) doubts it though it is a repeat and nothing follows it, so its second ack calls for the next repeat and renews `until`. `queue.shared` is never cleared.
- **Commands:** `./run.sh endless-repeat`, with `HOW=deleted`, or with `CLIENTS=1 OVERLAP=1`

## outlets-6. A late ack is lost if it comes as another account's erasure restarts the hub, and no repeat follows (the rest of sinks-1)
- **Harm:** the app keeps deleted posts: 2 to 9 of 300, whose acks came in a few spans of up to 200 ms. They are still there after ten minutes.
- **Promise:** tap.md: "If that client acks within ten minutes, each record's newest event comes again".
- **Trigger:** one node, two clients, the defaults. Connections break over creates, whose deletes overtake them. The acks come on sound connections while erasures end.
- **How often:** 4 of 4 with 20 erasures, 0 of 2 with one, and probably in a random run (`NODES=1 TIMEOUT=60 FAULTS=erase,returns ./run.sh late-fuzz`). **Control:** no erasure.
- **Cause:** `serveAcks` (`internal/tap/hub.go`) drops acks while the hub has stopped, and the next ignores them until it has inherited the doubts. Only doubts that are `late` get the repeat after ten minutes. The webhook's `awaitOverdue` tries again, and `/channel` does not.
- **Command:** `ERASURES=20 FROM=31 ./run.sh ack-in-handover`

## What held
- sinks-1 to 8 and 10 pass. outlets-1 and 2 showed a third time, on ecdd9870.
- `hub-moves` on three nodes, through kills, pauses, drains, rolling restarts and erasures. `hidden-recreate` and `deleted-then-erased`.
- `crowd`, `tail-replay`, `handles-agree`, `tap-handles`, `slow-clients`, `modest-crowd` with `UPDATE=1000`, and two runs of `fuzz`.

## Leads
- `FAULTS=nodes ./run.sh late-fuzz` left four deleted posts in two runs. Some of those acks may have gone to a dead connection.
- Not tried: the returns of format 2, and a Jetstream cursor from the minute after a restore. The lag of `replaying-crowd` was not judged, and a run of outlets-5 with the default timeout (`SCALE=20`) was not finished.
