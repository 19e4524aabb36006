# Finds: the core, by a record of clients' requests (45b8896)

Every command runs the unchanged `$BIN/larkfeed` in namespaces of its own, and needs Go, Python, root, `unshare`, `ip` and `nft`. `-control` leaves the trigger out, and passed for each.
`RUN` stands for `checker/run.sh -big 20 -repos 60`. There are 16 shards unless `-shards 64` is given. Causes are by reading; paths are under `internal/`.

## t-record-1. A rolling restart that replaces the relay lifts every ban: the banned host is fetched, and its accounts are served

- **Promises:** ACC-4, CLU-1.
- **Trigger:** plain use, no fault. Three nodes are restarted one by one, awaiting `/restartz`, with `--relay B` in place of `--relay A`. **Both** relays ban the host, and both are up.
- **Expected:** no request to it, and nothing served. **Got:** 54 to 138 requests; `getRepo` gives 200 for 26 of 26, 28 of 28 and 8 of 25 of its accounts. They are hidden again once the last node is done.
- **How often:** 3 of 3 (16 and 64 shards). **Control:** the same restarts with the same relay.
- **Cause:** a node asks the leader of the relay's shard for its bans. If that node was not given this relay, it answers "tried, no bans" (`hosts/relay.go:223`), which the asker stores and takes as known (`hosts/relayview.go:77`). That hits old and new nodes alike.
- **Command:** `RUN -nodes 3 -scene ban-new-relay`

## t-record-2. A node that restarts while one shard is stopped forgets all bans, and healthy shards load and serve the banned host

- **Promises:** ACC-4, CLU-1 ("never changes an answer"), CLU-7. K133 has only delays.
- **Trigger:** two nodes of five die, which stops the shard that the relay's name hashes to. A third is restarted with SIGTERM.
- **Expected:** the ban holds; the relay is up, and the other nodes know it. **Got:** 50 s later the host has had about 100 requests, and 14 of 29 and 12 of 28 accounts are served.
- **How often:** 2 of 2. **Control:** no restart.
- **Cause:** bans live only in memory and with that shard's leader; no deputy answers for them. After 35 s the node takes "none" as known (`hosts/relayview.go:21,65`).
- **Command:** `RUN -nodes 5 -scene ban-stopped`

## t-record-3. One server's wrong clock overrules a node's right one: revisions an hour ahead are applied, and rankings are empty

- **Promises:** CORE-5, TOP-1, TOP-3, LARK-3, OPS-8, OPS-11; "No promise depends on a clock". Not K111: it lasts, and every node's clock is right.
- **Trigger:** three nodes. The `Date` header of only the relay, or only the directory, is 2 h fast. The other server is right.
- **Expected:** the machine's date, as the witnesses disagree. **Got:** on one or two nodes `/larkfeed/top` is 200 with no post and a `topAsOf` 2 h ahead, while the others give ten. 5 to 8 of 12 commits dated an hour ahead are applied.
  `live` is false, `StreamLate` (critical) fires, and `ClockWrong` blames the node, citing "the relay's and the directory's". Watched for 100 s. By reading, labels expire early too (`query/labels.go:69`).
- **How often:** 3 of 3. **Control:** leave `-plcskew` out.
- **Cause:** "every witness" (`clock/clock.go:123`) is only those that this node has happened to call, in a cluster often one. `askDate` stops at the first answer, and is not run while any is recent (`engine/clock.go:26,51`).
- **Command:** `RUN -nodes 3 -plcskew 2h -scene one-witness` (or `-relayskew 2h`)

## t-record-4. With two relays, taken-down accounts that keep committing use up their host's whole allowance

- **Promises:** RATE-4 (questions 1/16), TIME-9, B9.
- **Trigger:** no fault. One relay takes down 500 accounts of a host that allows 10 requests/s. The other relay still carries their 30 commits/s.
- **Expected:** few questions, and another account's repair in about 1 s. **Got:** one `getRepoStatus` to the host and one to the relay for each commit (999 for 1,000 at a roomy host); 300 of the host's 300 requests; two repairs took 44 s and 4 s.
- **How often:** 2 of 2. **Control:** neither relay carries them (0 questions, 0.9 s).
- **Cause:** each signed commit of a hidden account sets `Check` with no spacing (`actor/commit.go:94`), also when it is a relay's own takedown that hides it.
- **Command:** `checker/run.sh -big 20 -repos 1200 -nodes 1 -relays2 -scene busy-takedown`

## t-record-5. A late second relay hides an account again that has returned, for as long as its host is down

- **Promises:** B7, CORE-14 (ACC-1 may excuse it). It was a lead in `record`.
- **Trigger:** the second relay is 20 s late. An account is deactivated, returns and is shown. Then its host answers 502.
- **Expected:** served: the host's last answer and both relays' last events say active. **Got:** `deactivated` after 11 min, with 365 signed commits held. With the host up, the record shows it vanish from reads and counts for up to 3 s.
- **How often:** 2 of 2 (1 and 3 nodes), and in a random run. **Control:** a timely second relay.
- **Cause:** `Account` (`actor/account.go:21`) ignores an event's date, so another relay's copy of an event that the host has since answered counts as news.
- **Command:** `RUN -nodes 1 -relays2 -scene late-relay -for 30s`

## t-record-6. `drain` says of two nodes of three that each "can be stopped", and stopping them stops every shard

- **Promise:** CLU-10 ("`drain` fails if the node is needed").
- **Trigger:** plain use: drain B, drain C, stop both.
- **Expected:** the second drain fails. **Got:** exit 0 and "is drained, and can be stopped" twice; then no shard has a leader.
- **How often:** 2 of 2. **Control:** B is stopped before C is drained, and the drain fails.
- **Cause:** `working` (`cluster/restart.go:61`), through `needing` (`cluster/status.go:207`), counts on a node that has been released already.
- **Command:** `RUN -nodes 3 -scene drain-two`

## t-record-7. `POST /v1/cluster/drain` answers 200 for a node that every shard needs

- **Promises:** CLU-10, HTTP-5 ("do what the commands of the same names do").
- **Trigger:** one node of three is down, and another is drained over HTTP.
- **Expected:** an error, as from the command. **Got:** `{"status":"ok"}`; stopping it stops all.
- **How often:** 2 of 2. **Control:** the command, which fails.
- **Cause:** the check is only in the client (`cli/cluster.go`, `drainCmd.Run`), not in `Drain` (`cluster/admin.go:140`).
- **Command:** `RUN -nodes 3 -scene drain-route`

The next two give one node process a wrong clock, by an offset in its private copy of the vDSO (`checker/clock.go`; x86-64, ptrace). The program and the machine's clock are untouched.

## t-record-8. Five seconds of a wrong clock on one node destroy the change log of the shards that it leads

- **Promises:** FEED-11 ("keeps 72 h ... always 10 min"), FEED-4; "No promise depends on a clock".
- **Trigger:** one node of three is four days fast for 5 s, while a consumer is away for 10 s.
- **Expected:** the cursor goes on. **Got:** `CursorLapsed`, from which a counting consumer cannot recover. The scene's checks of Tap and Jetstream did not fire.
- **How often:** 2 of 2 (16 and 64 shards). **Control:** the same with an offset of 0.
- **Cause:** `tendLog` trims by `time.Now()` (`shard/changelog.go`), not `Wall.Witnessed`; `Least` bounds only trims by size (`changelog/trim.go`, `Trim`).
- **Command:** `RUN -nodes 3 -skews 96h -scene clock-trim`

## t-record-9. A Jetstream client on a node whose clock is 30 s fast silently misses commits made after it connected

- **Promises:** JET-1 (at least once, "from now"); "No promise depends on a clock". Not K178: no write is lost.
- **Trigger:** one node of three is 30 s fast, which is under `ClockWrong`'s minute. A client connects to it with no cursor.
- **Expected:** all 400 later commits. **Got:** 184 and 195 never came, all from the first 30 s; no alert.
- **How often:** 2 of 2 (16 and 64 shards). **Control:** an offset of 0.
- **Cause:** "now" is this node's clock (`jetstream/v1.go:24`; `v2.go` alike), but each shard's positions are its leader's. The shards' heads are not used.
- **Command:** `RUN -nodes 3 -skews 30s -scene clock-jetstream`

## The record

`checker/` is `finds/record/checker` with `-power` (loop ext4, shut down with no flush), `-relays2`, `-slow`, `-skews`, `-plcskew`, `-relayskew` and `-hostskew`.
Seven random runs of 2 to 3 min on 1 to 5 nodes, about 53,000 commits, with 25 power cuts, drains, stopped shards and relays added and removed. No confirmed write was lost, no record was wrong, and no host answered 429.
Six of the seven flagged something: t-record-5, K125, record-3, or the leads below. `Retry-After` (429 and 503) held through a lone node's restart (`-scene retry-after`).

- **Judged by the record:** the list "Judged" in `finds/record/README.md`, less BAK-12, VOTE-2, and the lapses of FEED-11 and FEED-13; and now CLU-5, and CORE-10 and CORE-14 by their results.
- **Only by scenes:** ACC-4, CORE-5, CLU-10, RATE-2, RATE-4, FEED-11, TOP-3.
- **Exercised, not judged:** RATE-10 (no 429 with shards stopped; the 6 s were not timed), FEED-8, OWN-1.
- **Not judged:** the rest of that README's three other lists, among them TIME, FIT, ZONE, HAN, LAB, SIG, SEC, UPG, backups, recovery, sinks and full size.

## Leads

- With a node's clock 2 h slow, search and backlinks came out of order (one run).
- With wrong node clocks, Jetstream signalled losses and refused fresh cursors, and rankings were dated ahead (one run).
- Rankings are dated 10 min ahead if both servers' clocks are (t-record-3's rule, as designed).
- After repeated kills and power cuts of a lone node, one backlinks total was too high (285 for at most 228); perhaps K116.
- `/reactions` lacked an account that had been back for 6 s, while relays were added and removed; perhaps t-record-5.
- By reading: a CDN that sends both a fresh `Date` and `Age` should trigger t-record-3; a banned host's first commits from a second relay may apply before a restarted node knows the bans; Jetstream's `clocksApart` (1 min) may lose a returning account's records.
- Not tried: power loss during a join or a snapshot, several Tap clients, webhooks.
