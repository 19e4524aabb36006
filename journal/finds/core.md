# Finds: the core (05597703)

Scripts are in `core/`. They run the unchanged programs of `$BIN` in namespaces of their own, and need Go, Python, root, `unshare`, `ip` and `nft`.
`RUN` stands for `core/checker/run.sh -big 20 -repos 60`. Each control passed; it is `-control` unless stated. Causes are by reading; paths are under `internal/`.

## core-1. A passing stall of `/export` beside a working `/export/stream` restarts the export from its first entry, and retired keys then sign commits

- **Promises:** CORE-6 ("whichever source lags"), CORE-7; identities.md: "a replica that lags changes nothing". P2 allows the 15 minutes only while the export is down, and here it is sound again.
- **Trigger:** `/export` shows nothing new for 125 s (by reading about 75 s would do), while the stream goes on. Then it works again. The directory has 300,000 older entries, a page takes 0.6 s, and 2,500 repos are busy. After the stall, 17 keys are rotated with no event.
- **Expected:** the mirror goes on from its place. **Got:** it reads the export again, oldest first, with the stream closed and no alert. 11 and 10 of 17 commits under keys retired 30 s before are served.
  By reading, that state lasts for the whole reading (18 hours on the public directory), and from 15 minutes on it has K132's limit on busy repos.
- **How often:** the restart 3 of 3; forgeries 2 of 2 with 2,500 busy repos (with one, the spot checks caught it). **Control:** the same stall with no `-plcstream`.
- **Cause:** the stream moves the cursor past what polls show, so 60 polls without the echo pass for another numbering (`identity/follow.go:140`). `startOver` keeps `Count` with `Below` 0, so `undecided` (`:87`) is false, and the log is not read newest first.
- **Command:** `RUN -nodes 1 -history 300000 -plcstream -scene export-stall`

## core-2. An uneven second relay holds back the backfill of every host, though the first relay is on time

- **Promises:** B12 (hosts do not idle), CORE-14. Not streams-3 or streams-4: nothing is lost or broken.
- **Trigger:** no fault. Both relays carry about 200 commits/s. The second's delay drifts from 0 to 3 s and back each minute. A host that allows 100 requests/s has 2,000 repos to load.
- **Expected:** all loaded in 45 s, as in the control. **Got:** 418 and 385, with no alert.
- **How often:** 2 of 2. **Control:** a steady second relay.
- **Cause:** lateness is the *greatest* rise among the sources (`pace/lateness.go:135`), and over 150 ms it pauses bulk work for 4.8 s in 5 (`pace/pace.go:165`). A full link would delay both relays. By reading, an erasure's rewrite and the scrub yield to it too.
- **Command:** `RUN -nodes 1 -relays2 -scene uneven-relay`

## core-3. A slow consumer that falls out of the log is often not told so

- **Promises:** JET-4, JET-7, FEED-15. For `/subscribe` the 1008 is the only signal that an unchanged client can see; after a reset only K102's header is left. By reading, the other two protocols are refused when they reconnect.
- **Trigger:** plain use. Clients read steadily at 6 to 20 KB/s, slower than the stream, and ping every 20 s. `--feed-keep 20s` shortens the wait.
- **Expected:** `CursorLapsed` or `ConsumerTooSlow`. **Got:** a broken connection with neither, for 13 of 18 clients (4 of 6 on `/subscribe`, 3 of 6 on version 2, 6 of 6 on the feed).
- **How often:** 3 of 3 runs; the two with no pings of the clients' own had 1 of 9 and 2 of 18. **Control:** clients that stall and then read fast are all told (36 of 36).
- **Cause:** the socket is closed 1 s after the error (`jetstream/handler.go:100`, `feed/websocket.go:93`), with the last message unwritten or behind up to 128 KB. The client's next ping, pong or ack draws a reset, which discards it.
- **Command:** `RUN -nodes 1 -args "--feed-keep 20s" -for 190s -scene slow-lapse`

## core-4. An entry that is overtaken on `/export/stream` is never read, and the retired key is still believed

- **Promises:** CORE-6, CORE-7, P2. It needs a directory whose stream misorders entries; I do not know that the public one does. Not K167: `/export` and the DID's log are right throughout.
- **Trigger:** the stream sends entry n+1 before n, a rotation that no event announces.
- **Expected:** a poll brings it ("whatever ends or stalls it loses nothing", `identity/stream.go`). **Got:** a commit under the retired key is served, 30 s and 150 s later, with `following` and no alert. By reading there is no 15-minute bound, since polls go on vouching.
- **How often:** 2 of 2. **Control:** the right order.
- **Cause:** any higher `seq` moves the cursor (`identity/stream.go:69`). The lower one that follows only closes the stream, and polls go on from the stream's place, not the last poll's.
- **Command:** `RUN -nodes 1 -plcstream -scene stream-order`

## core-5. A deputy does not read its hosts' own streams, so in a relay outage a stopped shard holds up commits in healthy shards

- **Promises:** CLU-7, OWN-1. K133 covers only a shard with no copy, and relays' lists.
- **Trigger:** two nodes of five die, which stops the shard that owns a host. 30 s later the relay goes down.
- **Expected:** that host's repos in healthy shards stay current. **Got:** they are still behind 30 s after the last commit, and 55 s into the outage. By reading they wait for a sweep.
- **How often:** 2 of 2. **Control:** one node dies.
- **Cause:** only a shard's leader is among `owners` (`hoststream/decide.go:205`, and `Streamable` in `hosts/stream.go`).
- **Command:** `RUN -nodes 5 -scene deputy-stream`

## core-6. While the directory's shard is stopped, its `Retry-After` is ignored (minor)

- **Promises:** RATE-2, RATE-1 ("through failovers"). Not K154: the owner had been given this pause.
- **Trigger:** the directory answers 503 with `Retry-After: 120`. 30 s later two nodes of five die.
- **Expected:** no request. **Got:** 6 and 7 in 40 s, though each answer renews the pause.
- **How often:** 2 of 2. **Control:** one node dies. A host's pause does hold under a deputy (`-scene host-pause`).
- **Cause:** `exportGetter` (`engine/directoryrequests.go`) goes round the deputy by `GetOwnerless` (`hosts/ownerless.go`), which knows no saved pause or limit, and heeds only a 429.
- **Command:** `RUN -nodes 5 -scene directory-pause`

## core-7. With four nodes, `drain` hangs in silence while another node is down (minor)

- **Promise:** CLU-10; cluster.md: "`drain` fails if some shard cannot do without the node, as when another is down". A new trigger for operator-4.
- **Trigger:** D has been down for 20 s, and A is drained.
- **Expected:** that error. **Got:** no output and no end in 60 s. A new drain ends at once when D is back. By reading it would otherwise wait out `--dead-after`.
- **How often:** 2 of 2. **Control:** `--control`, with D up.
- **Cause:** `Drain` (`cluster/admin.go`) waits while `hasRoom` (`cluster/plan.go`), which counts a node that is down, so the command never reaches its check of need.
- **Command:** `python3 -B core/drain_waits.py`

## What held

`checker/` is t-record's, with an export stream, its faults, lasting drains and power cuts during joins.

- Three random runs (26,000 commits; 4 nodes, 5 nodes, and 3 with `--replicas 1`; over 50 power cuts, 40 drains; slow consumers in two) lost no confirmed write and served no wrong record.
  Two flags are not finds: a refused start after a power cut on a disk copy that the harness had not synced (mended), and `/restartz` passing while a node was away that had just been drained (the checker's rule does not know of drains).
- `snapshot_power.py` (one whole run): after 8 power cuts inside its snapshots, and the removal of its peers, a joiner served the same 300 exports and counts.
- Two of five founders killed before they had saved the layout (4 runs). A gap repaired through a deputy (`-scene deputy-repair`). A drain with a zone out.

## Leads

- The `--replicas 1` run ended with 14,647 records in status, where the checker counted 14,637. Seen once, and not traced.
- By reading: in a log that was never split, entries are numbered by counting, so reading it again after the directory has removed one can make a new entry pass for an old one (`orderOfEntry`).
- By reading: a large batch from the stream raises `longest`, after which a directory that caps `count` has its full pages taken for the end.
- By reading: the dial of `/export/stream` takes no permit; a late second relay makes `staleness.live` false.
- Not tried: slow Tap clients and webhooks, erasure during a snapshot, a deputy with a stale replica, relays that each carry a part.
