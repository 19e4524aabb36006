# An independent check on five machines

The engine's fault tests and the scenario checker were written by those who wrote the engine, and run on one machine. So
a second check was written by a model that read neither: only the promises, `docs/`, and the exported API of the simulated
network. It is `audit/`, and [docs/audit.md](../docs/audit.md) is its manual.

## What is promised, and what would refute it

| Source | Promise | A record refutes it with |
|---|---|---|
| P1 | Each repo sits at one verified revision | A rev that the repo never had; an export whose records are not those of its rev; a record that the path never held |
| P1 | App writes and sync state are one batch; counts are exact | A collection count that misses a commit which a feed had shown, or holds more than was sent; a final count that is off by one |
| P2 | Commits apply in order, none skipped or repeated | A change whose `since` is not the consumer's last `rev`; a `commit` that spans two; ops that do not sum to the true difference |
| P2 | A commit that fails its checks is never applied | A forged or tampered rev, or its ops, in any answer |
| P3 | A quiet network is matched in 10 minutes | A repo that ends behind on any node or feed, with last commits dropped on purpose |
| P4 | 5 s at 15,000 commits/s while healthy | One commit that no client has seen 5 s after its scheduled time |
| Operations | The same with one node killed or cut off, and while growing, rebuilding, restarting in turn, draining, removing and backing up | The same, in those windows |
| P5, apps.md | What was seen is never lost; reads are linearizable; an old or empty disk catches up before it answers | Any node answering with less than any client had before the request began |
| P6 | No host or directory gets more than its limit, across failovers | A 429 in a server's log. All state their true limit in every reply, so there is no excuse of learning it. |
| Operations | New nodes ask the hosts for nothing | A second fetch of an unchanged repo that a client had seen |
| feed.md | A cursor works on every node, across restarts and failovers, but not a restore | `InvalidCursor`, `CursorLapsed` or `UnknownConsumer` at any other time; a gap or repeat after a move |
| feed.md | A new consumer gets what exists, then follows with no gap; resuming by ack may repeat, never skip | The same chain rule, for one that joins under load |
| feed.md | Parts are consecutive, with no cursor inside; ops are sorted, and carry `record` and `old` | A message that does otherwise; a record that does not hash to its CID (one in 64 is hashed) |
| http.md | An export that fails is broken off, never ended cleanly; only 503 says nothing | A clean body that indigo cannot load whole; any other error status |
| Operations | A restored cluster catches up by itself | The final state, after a restore under load |

Not covered: signatures in exports, search, `listRecords`, filters, changes of status and identity, the scrub, access
control, clock skew and `backup --salvage`.

## Method

Five virtual machines of 8 cores ran `cmd/larkfeed` with default settings, each with 8 GB for data. A sixth ran the network
and the clients. They were joined by tunnels that use the machines' own cores, and their processors differ by up to a factor
of two, so the figures are rough.

The load was 15,000 commits/s throughout, on 2,000 of 60,000 repos. The hosts' limits kept the backfill going for the whole
run, which also makes P6 bind. Every 10 s the network dropped, repeated, swapped, tampered with and forged a commit.

Which windows promise 5 s was fixed before each run. Lag is until the first client sees a commit, on any node. Commits
that wait behind a dropped one are timed.

Power was cut by killing the programs and dropping their unsynced writes. The machines could only be cut one after another, so
for the loss of all five they were first frozen together, within about a second.

The judge's tests plant 33 breaches in a sound record, and each is caught. The recorder's tests feed it bad messages, and
exports cut at thousands of places.

## Runs

Every run is listed. None was repeated on the same code or seed, and no rule was loosened.

| Run | Commit | Seed | Commits; frame | Result |
|---|---|---|---|---|
| Trial, no faults | a57a9ba | 100 | 0.45M; 3.9 KB | Passed. Lag at most 2.7 s. |
| 1 | ba012f4 | 4101 | 7.5M; 4.3 KB | **Failed**, spoiled by three mistakes of the check's own. In the sound part, P4 was broken once. |
| 2 | 107a648 | 4102 | 7.7M; 4.3 KB | **Failed P4**: it never caught up after all five lost power. Every other rule held. |
| 3 | 21630f2 | 4103 | 7.5M; 4.3 KB | **Failed**: a node panicked, and P4 was broken. Every other rule held. |
| 4 | 0165e25 | 4104 | 4.1M; 4.1 KB | Stopped after 270 s and **not judged**, because the fix for the panic had landed. No node had panicked. |
| 5, final | f429170 | 4105 | 7.6M; 4.3 KB | **Failed P4** in three windows. No panic, and every other rule held. |

### Run 1: the check's own mistakes

Four nodes of the trial were still up for the first 12 s. The judge rightly reported their counts, a stale answer, a 429 and
seven second fetches, but of a cluster that should not have been there. One consumer took a cursor from them, and never
started again, because the recorder expected the wrong error name for dropping a consumer that does not exist.

The old disk was copied back with `cp` and no `sync`. The power loss 80 s later left that node's `cluster.json` empty; the
file's birth time was that of the copy. The node refused to start and said why. With one node of five gone and the rest
restarted, 38 of 64 shards then waited for it, as documented. An operator can make the same mistake.

### Run 2: catching up needs more than twice the stream's bandwidth

After 13 s without power, the cluster applied 3,500 to 5,000 of the 15,000 commits a second, and lag grew to 171 s. It called
itself balanced, and backfill went on at full rate. After 75 s the cursors had left the relay's 4 GiB window. From then on each
node logged a loss about once a second, resumed at the window's oldest frame, and fell out again. The relay dropped 476 slow
readers. The same happened after the restore. It ended only when the traffic did; 80 s later everything matched.

The likely cause is bandwidth. The relay's machine was sending about 400 MB/s when it was measured, after the restore. Five
live connections took 300 MB/s, though no shard could use them, which leaves each catch-up connection a third of the stream's rate.

The collapse hid the lag of every procedure after it. So later runs do the procedures first, and cut all power afterwards, at
the same load.

### Run 3: a panic

35 s in, while the cluster grew from one node to five, the first node ended with `index out of range [-1]` in
`store.(*Fold).nextPack` (`internal/store/fold.go:83`, by way of `shard.(*Leader).foldRepos`). Nothing restarted it. The planned
power loss of a second node then stopped their shards, and with them every feed, for three minutes. No answer was wrong, and
everything matched 95 s after the traffic. The panic was fixed in 6ea6810.

In later runs a node that panics is started again at once, as a service manager would, and the panic still fails the run.

### Run 5: the final code

No answer was wrong, nothing seen was lost, and no server refused a request, though the limits were used to 100%. That rests on
17.6M feed changes over 220 connections, 168,000 reads of one repo or record, 4,800 exports, 31,600 counts under load, 894,000
final counts and 75,000 requests to servers. All five nodes matched the network 97 s after the traffic. 98% of commits were
timed. Backfill ran at 10,000 to 21,000 records/s from `healthy` to `rejoin`.

P4 was broken by 15,649 of 7.5M timed commits:

- **The lone node, and growing from it.** 190 commits in the first 14 s, and 15,452 while growing. One node of 8 cores took the
  whole load, with the busiest repos still loading. Growing began 8 s after its restart, while it was still behind. The cause was not found.
- **A node whose sends are lost.** 7 commits, each waiting behind a commit that the network had damaged. Run 1 was late in a one-way partition too.

Lag in seconds, with the maxima of earlier runs where they were not hidden by another failure:

| Window | Promised | p99 | Max | Max in runs 1, 2, 3 |
|---|---|---|---|---|
| One node, from empty | 5 | 4.4 | **6.2** | -, 1.6, **5.7** |
| Its restart with a peer address | | 24 | 29 | -, 7.0, 24 |
| Growing to five | 5 | 13 | **19** | 3.6, **5.6**, **13** |
| Healthy | 5 | 0.15 | 0.6 | 1.0, 4.2, 0.7 |
| Power loss on one | 5 | 0.4 | 1.3 | 3.6, 2.2, - |
| SIGKILL | 5 | 0.4 | 1.2 | 1.1, 1.1, - |
| Paused for 8 s | | 0.3 | 1.4 | 1.7, 1.7, - |
| Cut off | 5 | 0.6 | 1.4 | 1.4, 1.3, - |
| One way: its sends are lost | 5 | 3.9 | **6.4** | 4.4, 1.8, - |
| One way: it hears nothing | 5 | 0.6 | 1.5 | **6.5**, 1.8, - |
| Split into two and three for 8 s | | 9.0 | 10 | 11, 9.5, - |
| An old copy of a disk | 5 | 1.4 | 4.6 | 1.1, **5.3**, - |
| A slow disk: 50 operations/s, 5 MiB/s | | 3.9 | 5.2 | 9.5, 4.2, - |
| A full disk, for 14 s | | 9.6 | 13 | 4.6, 3.0, - |
| Rolling restart | 5 | 1.0 | 3.7 | |
| A machine is lost | 5 | 0.7 | 1.4 | |
| Backup, with that one down | 5 | 0.3 | 0.7 | |
| Its replacement is rebuilt | 5 | 0.2 | 1.1 | -, -, 0.8 |
| Drain | 5 | 0.9 | 3.1 | -, -, 2.2 |
| Remove; then join again, empty | 5 | 0.7 | 1.3 | -, -, 0.8 |

| Under load | Run 5 | Earlier |
|---|---|---|
| Rebuilding the replaced machine | 2.65 GB in 28 s: 95 MB/s | 89 MB/s |
| Backup | 4.2 GB in 56 s: 74 MB/s | 55 and 75 MB/s |
| Restore | 71 s | 57 and 69 s |

**Not shown: catching up under load after a whole-cluster outage.** After 11 s without power on all five, mean lag was 24 s,
and fell to 16 s over the next 25 s of commits. So it gained, unlike in run 2, but the planned stop for the restore came first. The
restored cluster got only 15 s of traffic, and did most of its catching up once that had ended.

## What the docs left unclear

These were reported against the docs as they stood during the runs.

- A data directory that is copied back must be synced, and nothing said what to do about a damaged `cluster.json`.
- If all nodes lose power and one does not return, all its shards wait for it or for `trust-disk`.
- Catching up takes a second stream from the relay for each node, beside the live one.
- A feed on a node that is cut off from its peers stayed connected for over 5 s with no changes, so the rule of silence does not tell a consumer to move.
- Dropping an unknown consumer answers 404 `NotFound`.
