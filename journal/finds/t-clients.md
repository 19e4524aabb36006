# Finds: clients and connectors (45b8896)

`./run.sh CASE` runs the programs in `$BIN` against made-up servers, in a network namespace of its own (so as root). With `CONTROL=1` a case passes.
The harness is that of `finds/sinks`, with a DNS server and HTTPS sites for handles (`sites.go`). Each case failed in 2 of 2 runs, and its control passed in one.

## t-clients-1. After an upgrade from the first release, one `erase` destroys the consumers' whole backlog in that shard

- **Promises:** ACC-8 (counting consumers get a day; Tap gets `deleted`), FEED-11 (the log keeps 72 h, always 10 min), BAK-8.
- **Trigger:** no fault. Tap and a counting consumer are one commit behind when f8c0463 is upgraded. Another account of that shard is erased, without `--hurry`, and they do not read their backlog within about 30 s.
- **Expected:** the erasure waits for the counter, and both go on.
- **Got:** the erasure is `done` after 30 s. `/channel` gives 410 and the feed `CursorLapsed`, "older than what is kept", for a commit of 35 s ago. Both must start from nothing. It is loud, but neither the changelog nor the guide to erasure warns.
- **How often:** 2 of 2, and in a random run. **Control:** the same commit comes just after the upgrade; the erasure then waits, and both end right.
- **Cause:** `internal/shard/erase.go:140` deletes every consumer's log of format 1 (`OwnLogDue(MaxUint64)`), whatever `mayWait` says, and even if its unread part has nothing of the erased account.
- **Command:** `./run.sh erase-after-upgrade`

## t-clients-2. One Tap id names two events with different handles (minor)

- **Promise:** TAP-3. By reading FEED-4 too, for a snapshot's `handle` and `host`.
- **Trigger:** a repo's first identity event has no saved ack, the account changes its handle, and a node restarts.
- **Expected:** the same event again. **Got:** the same id with the new handle. By reading the later identity event still follows, so an app ends right.
- **How often:** 2 of 2; first seen in a random run of three nodes. **Control:** no change of handle.
- **Cause:** `pastOf` (`internal/changelog/past.go:46`) takes the handle and host from the present state, and undoes only records, revision and status.
- **Command:** `./run.sh id-two-handles`

## t-clients-3. Handles under one domain get 50 checks a second, not 100 (minor)

- **Promise:** HAN-1 ("the node has used up its 100 checks a second"). Most real handles are under one domain.
- **Trigger:** plain use: `resolveHandle` at 90 a second, for 400 good handles under `bighost.test`, served over HTTPS.
- **Expected:** all resolve. **Got:** 76 and 78 get 503 `Busy`.
- **How often:** 2 of 2. **Control:** each handle is a domain of its own.
- **Cause:** `internal/handles/checker.go:188` halves the rate for each last two labels. That is deliberate, but `docs/reference/http.md` does not say so.
- **Command:** `./run.sh one-domain`

## t-clients-4. A handle whose DNS answers in 3 s is `unchecked` after 2.5 s, not 5 (minor)

- **Promise:** HAN-1 ("no clear answer in five seconds").
- **Trigger:** the TXT record takes 3 s, and the site answers 404.
- **Expected:** verified. **Got:** 503 `HandleUnchecked` after 2.6 s.
- **How often:** 2 of 2. **Control:** it takes 2 s.
- **Cause:** `internal/handles/lookup.go:52` gives DNS half of the time, and does not ask both at once.
- **Command:** `./run.sh slow-dns`

## Random runs

`NODE_PROGRAM=old/atmirror SHARDS=4 FAULTS=upgrade/noerase ./run.sh fuzz` also judges Tap's and Jetstream's handles, `resolveHandle`, `describeRepo` and `listReposByCollection`. It has no ClickHouse.
Two runs upgraded from each release (f8c0463 without Jetstream). No cursor lost a record, and no id was used twice, but for t-clients-1 and the first two leads. (`--only` left two rows of `repos` without a handle after 587801a, as the changelog says.)
With slow, redirecting HTTPS sites and node faults, every client ended with the right handles.

## Leads

- Seen once, not traced: an account was deleted, returned and was erased under 587801a. After the upgrade three feed consumers still have it as `active` (`lead-erased-active.txt`). The old program may be at fault; compare K114.
  `SEED=7 NODES=1 SHARDS=2 SECONDS_=60 AWAY=150 FAULTS=upgrade/sink NODE_PROGRAM=...`
- In that run two Jetstream clients kept records of six accounts that were untracked before the upgrade. Probably the old behaviour that the third release's changelog names.

By reading:

- A return to `active` does not `Forget` the handle (`internal/tap/render.go`), so a 404 from under 10 s before, as in a migration, is sent as `handle.invalid` for good. Close to outside-6.
- A malformed or second `did=` TXT record makes a handle `invalid` although its site names the account (`lookup.go`, `ask`).
- If the TXT query fails, the site's word is trusted for 10 minutes (a day on Tap), although DNS has the last word.
- A lookup's wait for a socket is outside its five seconds (`checker.go`, `lookUp`).
- Not tried: ClickHouse, webhooks, the Go client by itself, zstd, and upgrades by restore.
