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

Which windows promise 5 s was fixed before the first run. Lag is until the first client sees a commit, on any node. Commits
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
