# Finds: clients and connectors (05597703)

    BIN=<new programs> OLD=<45b8896's> SRC=<checkout> conn/run.sh CASE      # CONTROL=1 leaves the trigger out

It needs root, for a network namespace. The harness is that of `finds/sinks`. Each case failed in at least 2 of 2 runs, and its control passed once. Causes are from reading.

## conn-1. The Go client loses `TakenOver`: the older program ousts the newer, and silently lacks changes
- **Promises:** FEED-9, FEED-15, CLI-1 (so FEED-5 for the survivor).
- **Trigger:** no fault. An at-least-once app, written as the package's documentation says, is some seconds behind (30 ms a change, 50 commits/s). A second program connects under its name, as in a deploy.
- **Expected:** the older gets the `Refusal` and stops. **Got:** its `Ack` fails with "connection reset by peer", which is retryable. It reconnects, and the *newer* one exits with `TakenOver`. The older runs on, never told, and lacks 162 to 165 of 1,500 changes. With both slow, they took it from each other four times before one was told.
- **Control:** the older keeps up.
- **Cause:** the node closes the socket 1 s after its last message (`internal/feed/websocket.go`, `ServeHTTP`). That message is behind unread ones, and `Conn.Ack` (`client/client.go`) returns the write error without looking for it. The takeover is not remembered, so the next opening wins.
- **Command:** `./run.sh go-taken-over`

## conn-2. A run of erasures silences the whole webhook for 28 to 92 s
- **Promises:** TAP-8, TAP-9 ("holding only that repo").
- **Trigger:** 90 `erase --no-wait`, one after another (one a second), with 50 commits/s from other accounts. The app answers 503 for 4 s, once.
- **Got:** not one request for 92, 33 and 28 s (three runs), although the app is well again. No alert. **Control:** `untrack` for `erase` (longest silence 0.2 s). One erasure each 5 s passed too.
- **Cause:** an erasure that ends in a shard with unacked events stops the whole hub 2 s later (`errErased`, `internal/tap/audit.go`). A new hub waits 3 s for its lease before it posts (`renew`, `webhook.go`), so the next erasure stops it first, and the backlog keeps that going.
- **Command:** `./run.sh erasures-starve`

## conn-3. Another account's erasure makes a webhook get a delete during its create, so it keeps a deleted post
- **Promises:** TAP-2, TAP-9. The manual excuses only a request "that timed out, or whose node failed or was paused". A new trigger for K115, with no fault.
- **Trigger:** one request takes the app 20 s of its 30 (by reading, about 5 s can do), while the erasure of another account in that shard ends. The app finishes its work although the caller has hung up, as most do.
- **Got:** the create is posted again and then the delete, and the first create lands last. **Control:** no erasure.
- **Cause:** `errErased` cancels all open requests, since they run under the hub's context (`post`, `internal/tap/webhook.go`), and the next hub waits 3 s, not `postTimeout`. By reading, so does any move of shard 0's lead, and `errShedEventsDue`.
- **Command:** `./run.sh erasure-reorders`

## conn-4. With one failing record, each erasure has the shard's acked events sent again, and healthy repos wait
- **Promises:** TAP-9, TAP-5 ("holds only its repo"; far less than 4 MB is waiting).
- **Trigger:** the app always answers 500 to one record, and has acked 2,000 later events of another account in that shard (20 ms each). A third account there is erased.
- **Got:** all 2,000 are posted again, and that account's next post comes 47 to 53 s late. By reading the replay is of up to 72 h, at every erasure, and on `/channel` too. **Control:** no failing record (0.2 s).
- **Cause:** `hub.legacy` (`internal/tap/hub.go`) hands on what was acked only after `errShedEventsDue`, not `errErased`.
- **Command:** `./run.sh erasure-replays`

## conn-5. Going back after this upgrade sends the *new* admin password to the webhook, and stops its events
- **Promises:** UPG-2, and the fix of K137. A gap in the changelog.
- **Trigger:** upgrade as the changelog says (`TAP_ADMIN_PASSWORD` is the old password, `ATMIRROR_PASSWORD` new). Then follow the guide: "To go back, restart it with the old program."
- **Got:** the receiver is sent the new admin password, answers 401, and gets no event. **Control:** restarts with the new program.
- **Cause:** 45b8896 ignores `TAP_ADMIN_PASSWORD`. Nothing warns. By reading, advising `admin:PASSWORD@` in the URL would be safe under both releases.
- **Command:** `./run.sh rollback-leaks`

## conn-6. After the upgrade the read password can purge accounts, if `TAP_ADMIN_PASSWORD` has the same value
- **Promise:** SEC-3. New in 27b2be09.
- **Trigger:** unchanged settings and no webhook. 45b8896 ignored the variable; the changelog speaks only to users of webhooks.
- **Got:** `/repos/remove` with the read password gives 403 before, and 200 after; the account is untracked. **Control:** different values.
- **Cause:** `Access.Validate` (`internal/server/access.go`) does not compare the two; only `Webhook.Check` does, and only with a URL.
- **Command:** `./run.sh read-password`

## conn-7. With `--tap-ack-timeout` under 3 s, a webhook's backlog drains at one event in 4.5 s
- **Promises:** TAP-8, TAP-1 (`TAP_RETRY_TIMEOUT` is "read as it is"). It was a lead in `finds/sinks`.
- **Trigger:** a timeout of 2 s, 6 MB of backlog for one account, and a restart. The app answers at once.
- **Got:** 13 or 14 of 601 events in 60 s. **Control:** 10 s.
- **Cause:** `poster.run` takes events before it has the lease, so they are late before they are sent. The full window is shed, the first ack restarts the hub (`q.due`), and the lease is awaited again.
- **Command:** `./run.sh short-timeout`

## conn-8. `consumers resume` reports success for a lapsed consumer, and does nothing (minor)
- **Promises:** OPS-6, OPS-1; tap.md says to "drop or resume" after falling out of the log.
- **Got:** exit 0 with "Connect without a cursor to go on from the consumer's last ack.", and `/channel` still gives 410. **Control:** no lapse.
- **Cause:** `Consumers.Resume` (`internal/changelog/consumers.go`) has no error for it.
- **Command:** `./run.sh resume-lapsed`

## conn-9. A lapsed webhook still posts old events, so "empty the tables, then drop" is not exact
- **Promises:** TAP-5 (a lapse refuses), and recovery.md: "Empty its tables first. The result is exact."
- **Trigger:** the app answers 500 for longer than the log lasts (`--feed-keep 90s`), with over 4 MB waiting in a shard. `consumers` says `lapsed`. The operator makes empty tables, so the app works again, and 12 s later runs `consumers drop tap`.
- **Got:** in between, an old create is posted. Its delete was shed, and the snapshots bring none, so the app keeps a deleted post for good (1 of 100). 3 of 3 with the final case.
- **Control:** the app takes nothing until 3 s after the drop.
- **Cause:** the hub's reader is at the log's head, and `audit` (`internal/tap/audit.go`) never asks whether the saved ack has lapsed. Only the restart after the first ack finds out.
- **Command:** `./run.sh lapsed-webhook`

## What held
- `./run.sh fuzz`, six runs of 130 to 150 s, with no difference for 36 feed consumers, Tap or a webhook, and two PostgreSQL sinks.
  Three (`NODE_PROGRAM=$OLD/atmirror FAULTS=roll,node/sink`, one with `,webhook`) went to and fro between 45b8896 and this code, with node faults and `raise-version`. No cursor was refused, and the four Jetstream clients (one with zstd) ended right.
  Three had a webhook through restores, `trust-disk`, recoveries, `consumers drop tap` and one copy. A webhook's nodes were never paused, and no network was cut.
- `./run.sh zstd`: 2,500 records of up to 400 KB decode alike in Go and with the `zstd` program.
- `./run.sh tap-password`: none of the other routes tried opens, also by odd paths. Removing and adding lifts no `hide` or `erase`.

## Leads
- As documented, the password that webhooks carry still purges any account (`/repos/remove`) and lifts an `untrack`. The changelog has users keep the exposed password for this.
- By reading, the forced change of `ATMIRROR_PASSWORD` has no overlap, so the ready sinks stop on a wrong password during the rolling upgrade.
- By reading, if shard 0's leader alone cannot reach the app, nothing moves the hub, and no alert comes before half the log is used.
- By reading, `Webhook.Check` misses a secret that is the URL's user name.
- Not tried: the Go client with 1,000 DIDs or very long cursors, HTTPS webhooks, and a 45b8896 backup restored by this code.
