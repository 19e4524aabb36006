# An independent check on five machines

The engine's fault tests and the scenario checker were written by those who wrote the engine, and run on one machine. So
a second check was written by a model that read neither: only the promises, `docs/`, and the exported API of the simulated
network. It is `audit/`, and [docs/internals/audit.md](../docs/internals/audit.md) is its manual.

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

Not covered in this first round: signatures in exports, search, `listRecords`, filters, changes of status and identity, the scrub, access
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

# The second round

Another model, which also read no engine code, listed the promises afresh from the design and the docs. It found the rules
above sound, and able to fail. These promises had no rule:

| Source | Promise | A record refutes it with |
|---|---|---|
| Design, hosts.md, http.md | An account is hidden at once, and shown again only when its host says so | Any read or search that shows it after a client saw it hidden; hiding that is later than a commit may be, has no cause, or lasts to the end |
| Design, feed.md | A deletion arrives as deletes, and only when the host confirms it | A purge after a false announcement; one that leaves records or counts; none at all |
| P2 | A retired key signs nothing; a migration is followed | The forged revision in any answer; an old key or host in `/v1/identities` at the end |
| P5, apps.md | `listRecords` and search are linearizable | A page that passes the place of a record which had been seen, or has one whose deletion had |
| feed.md | `collections` leaves out only what does not match | Ops that do not sum to the filtered difference; a gap in which it changed |
| tap.md | At least once, in order by repo, with ids that are the same on every node | An id for two events; a first delivery after a later revision's, unless its record was held; events that do not add up to the records |
| P3, hosts.md | Every host is swept once the stream is quiet | A last commit, lost on each host as the traffic ends, that is not found |
| stream.md | Several relays, each read by one node | Any rule, with `--relays` |
| replication.md | A copy of a disk takes its original's place, and no write is lost | Any rule, while clients ask both |
| P4 | 5 s also while growing, and with one node down, cut off, or on a slow or full disk | A late commit in those windows |

The judge's tests now plant 56 breaches. Still not covered: signatures in exports, later pages, handles, the scrub, access
control, clock skew, `trust-disk` and `backup --salvage`.

The load and the machines were as before, with two more clients and two account actions a second. The machines fell into two
zones, with 65 MB/s a connection between them and over 200 within. Runs 8 to 11 began in one zone. The replaced machine of run 11 came up in the other; run 13 began with one there, and its replacement was near. Processors differed by a factor of two.

## Runs

Every run on separate machines is listed. Four of five short rehearsals on one node passed; the first failed as run 6 did.

| Run | Commit | Seed | Nodes; commits | Result |
|---|---|---|---|---|
| 6, trial | fbe4ad2 | 7001 | 3, in two zones; 2.0M | **Failed**: between a deletion and its purge, reads said `RepoDeactivated`, and the docs `RepoNotFound`. The docs and the rule were changed. |
| 7, trial | 3dbb574 | 7002 | 3, in two zones; 3.4M | **Failed** by a mistake of the recorder's, which led to a real fault. No lag was promised after its start. |
| 8 | e291746 | 7101 | 3; 1.9M | Every rule held. Two nodes exited once at the start, rightly: a node left from run 7 called them. |
| 9 | a9f1c81 | 7102 | 5 | **Failed**, and stopped after a minute: the joining node whose log was read panicked at every snapshot. Fixed in f865fae. |
| 10, faults | f865fae | 7103 | 5; 8.2M | **Failed P4** while growing. No panic, and every other rule held. |
| 11, procedures | 7318e5c | 7104 | 5, two relays; 7.2M | **Failed P5** with one wrong answer, and **P4** after the restore. A rule on hiding was too strict. |
| 12, faults | 1bbc832 | 7105 | 5, one in the other zone; 8.2M | Every rule held. |
| 13, procedures | 385d82b | 7106 | 5, two relays; 7.2M | **Failed P4** after the restore. No panic, and every other rule held. |

### Run 7: hosts that were never swept again

The consumer that resumes by ack is told nothing of a restore, so it kept ten accounts that had been deleted since the backup.
While the recorder waited its ten minutes for those, the status showed 7 of 20 hosts as `sweeping` throughout. Their logs had no
listing after the moment of the restore, and a goroutine for each was waiting on a shard's leader. That breaks P3, and was
fixed in 4dd4445. No rule had noticed, since none of those hosts lost a commit afterwards. Now each does.

### Run 8: one node of three

| At 15,000 commits/s, one of three | p99 | Max |
|---|---|---|
| is killed | 1.3 s | 2.2 s |
| is cut off from its peers | 2.3 s | 3.4 s |
| is cut off from everything | 1.2 s | 1.9 s |
| loses power | 0.6 s | 2.3 s |

### Runs 10 and 12: faults on five nodes

Run 10 rests on 24M feed changes over 264 connections, 1.2M events of Tap's channel, 220,000 reads under and after load, 4,000 of them
of hidden accounts, and 913,000 final counts. The rate limits were used to 100%, with no refusal. Backfill ran at 14,000 to
21,000 records/s. All five nodes matched 18 s after the traffic. Run 12 has about as much of each.

| Window | Promised | Run 10: p99 | Max | Run 12: p99 | Max |
|---|---|---|---|---|---|
| One node, from empty | 5 | 0.9 | 2.7 | 0.09 | 0.6 |
| Its restart with a peer address | | 1.7 | 5.2 | 1.7 | 3.1 |
| Growing to five | 5 | **16** | **38** | 0.3 | 1.7 |
| Healthy | 5 | 0.09 | 0.6 | 0.07 | 0.7 |
| Power loss on one | 5 | 0.3 | 1.1 | 0.3 | 1.9 |
| SIGKILL | 5 | 0.1 | 2.5 | 0.3 | 2.5 |
| Paused for 9 s | 5 | 0.4 | 1.5 | 0.3 | 1.3 |
| Cut off | 5 | 1.4 | 2.5 | 2.1 | 4.3 |
| One way: its sends are lost; it hears nothing | 5 | 0.3; 0.2 | 1.4; 1.4 | 0.3; 0.2 | 1.6; 2.1 |
| Split into two and three for 8 s | | 2.1 | 9.1 | 1.8 | 6.7 |
| A slow disk: 50 operations/s, 5 MiB/s | 5 | 0.4 | 3.0 | 0.08 | 4.3 |
| A full disk, for 14 s | 5 | 0.3 | 1.7 | 0.2 | 1.6 |
| An old copy of a disk | 5 | 0.2 | 3.3 | 0.1 | 2.0 |
| A wiped disk | 5 | 0.2 | 1.2 | 0.1 | 1.1 |
| A cloned disk; the original wakes, and stops | 5 | 0.2 | 1.7 | 0.3 | 2.1 |
| All five without power for 15 s | | 22 | 40 | 23 | 35 |
| 85 s after that began | 5 | 0.1 | 0.7 | 0.1 | 0.7 |

After the outage the cluster caught up under load, within 30 s of its nodes' start. In run 12 the node in the other zone was still
not ready 130 s after its start, with eight replicas catching up, so the final reads left it out. It was ready three minutes later.

While run 10 grew, 290,653 commits were late. The first node was already at 88% of its CPU, though only 0.2 s behind. It stayed
there for 40 s while the others were mostly under half, and mean lag rose to 11 s. The maximum is that of commits from the window's
first seconds which were all released at its end; the outage shows the same shape. The cause of that was not found.
The rest was fixed in 1bbc832: no lead could move to a node while any replica was still arriving there. Run 12 grew from the same machine.

### Runs 11 and 13: procedures

**A wrong answer.** One `getRecord` of 50,000 began 11 ms after its account was deactivated, and said that the record did not exist.
A loop that hides and shows one account on one node gave 11 such answers in 184 hidings, and none in 226 after 3af1505.

Ten answers hid two accounts that had migrated. A former host lists such an account as deactivated, and hosts.md says that a listing
hides at once, so the rule now allows it. On the stream that lasted 0.3 s.

| Window | Promised | Run 11: p99 | Max | Run 13: p99 | Max |
|---|---|---|---|---|---|
| Five nodes, from empty | 5 | 0.09 | 0.8 | 0.08 | 0.6 |
| Rolling restart | 5 | 0.1 | 0.9 | 0.1 | 1.7 |
| A machine is lost | 5 | 0.2 | 3.3 | 0.2 | 2.0 |
| Backup; the replacement starts near this window's end | 5 | 0.2 | 0.9 | 0.2 | 2.4 |
| The replacement is rebuilt | 5 | 0.4 | 1.4 | 0.1 | 0.7 |
| Drain | 5 | 0.6 | 2.9 | 0.3 | 2.3 |
| Remove | 5 | 0.1 | 0.6 | 0.1 | 0.8 |
| Join again, empty | 5 | 0.2 | 1.2 | 0.4 | 2.9 |
| All stop, and the backup is restored | | 180 | 191 | 212 | 221 |
| From 123 s after the restore began | 5 | **45** | **58** | **76** | **88** |

Backups of 3.9 and 3.8 GB took 30 and 23 s, and their restores 57 and 46 s.

**Not shown: catching up under load after a restore.** The backup's cursors had left the relay's window, so all 2,000 busy repos
needed a repair. The last window's 5 s was the checker's own demand: the docs give no time for that backlog. It was fixed before run 11
and kept. In both runs mean lag was falling steadily when the traffic ended, about 90 s after the restore, but over a quarter of that
window's commits were late. Everything matched 59 and 87 s after the traffic. In run 13 the last repairs came 66 s after it, although
the hosts' limits had been lifted by then, and the cause of that was not found.

### Run 14: the faults again, on the final code

Another checker repeated run 12's timeline at 9dcf901, with seed 7107 and two nodes in the distant zone. No answer was wrong, but **it failed P4**
with 207,452 late commits of 8.2M. It was not rerun, and none of the causes was found.

| Window | p99 | Max | What is known |
|---|---|---|---|
| Growing to five | 2.8 | 12 | 581 of the 586 late commits were behind a repair |
| A full disk | 13 | 15 | It lasted until the space was freed |
| An old copy of a disk | 10 | 16 | That node was in the distant zone |
| A cloned disk | 15 | 24 | So was this one, and the node wiped before it seemed to be still rebuilding |

A guess for the last three: one replica of some shards was still behind from the step before, so that the next fault left them without a majority.
The timeline does not wait for that. 1bbc832 is a suspect too, as it gives leads to a node that is being rebuilt. As in run 12, a distant node
was not ready after the outage, and the final reads left it out.

The same checker read the rules that the second round had loosened. It found 0ddef44 and 81720c0 sound. Two are wider than they need be: 1310c30 lets a migrated
account be hidden until the final reads, and the excuse for a repair behind a hidden account has no bound. An older clause likewise excuses "not found" for ever
after a false deletion. None has been narrowed.

# The third round: one machine

Runs 1 to 14 needed six machines, and the scripts that broke them were not kept. So run 14's failures could not be studied. A third model, which read
no engine code either, wrote `audit/drill` to play the same timelines on one machine.

## How the faults are made

| Need | Choice | Why not otherwise |
|---|---|---|
| Power loss | ext4 on a loop device, shut down without a flush | The program has no switch for it, and a kill leaves the page cache. |
| A far zone | A TUN device, and a queue for each connection in the drill | The kernel had no `netem` or `fq`. `tbf` caps a whole link, and cannot delay. It costs about one core. |
| Cuts | Routing rules on a hub between the nodes | A rule on the sender would tell it at once. |
| Cleaning up | Process, mount and network namespaces around the whole run | A killed script leaves nodes behind, which spoiled runs 1 and 8. |
| Disks | Images in memory | Five nodes on one disk would slow each other. Syncs are cheaper than they were. |

Two traps: `ip netns exec` takes a copy of all mounts, so a disk that had lost power could never be mounted afresh; and the kernel will not forward
a packet that early demultiplexing has matched to a local socket, so the recorder's connections to far nodes opened and then hung.

The timelines were rebuilt from the logs of runs 13 and 14. Guessed: the 10 ms round trip, the second node on the small side of the split, and the
10 s that each cut lasts. **A mistake:** the slow disk was first given to a near node, because the recorder had listed the nodes in another order than their logs.
In run 14 it was a far node's, whose size stands still from 248 to 263 s. That supports run 14's guess: a far node was still behind when another's disk filled, 10 s later.

## The promises, listed again

| Promise | What the judge let through | Now |
|---|---|---|
| An account is shown again once its host says so | Hidden until the final reads, after a migration, a false deletion or its return; and left out of searches for ever | Within the window's lag, by reads and by feeds |
| P4, for a commit behind a repair | Not timed at all if its account was hidden at any moment of the wait | Timed from the return, and only if it was still in time at the hiding |
| An unconfirmed deletion counts as deactivated | "Not found" or "deleted" for ever after a false one | Never |
| P5: a node catches up | One that was not ready was left out of the final reads | It fails the run |
| A restore stops every consumer; Tap's ids move on | Not promised before | Demanded |
| No node ends by itself; a stop, drain, removal, backup or restore succeeds | Read from the logs | The drill fails |

The docs give no time for showing an account again. The 5 s is the checker's demand: it takes one request to the host, as a repair does, and until then the account's commits cannot be read.

Promised, and still without a rule: that the cluster ends balanced; that a full disk stops backfill first and says so; that backfill goes on at all in a window; that a ready node answers, and that
each feed keeps up; the 8 s of a handover; the time until a purge; and the list in [the manual](../docs/internals/audit.md#rules).

## Runs

| Run | Commit | Seed | Load | Result |
|---|---|---|---|---|
| 15, faults | 6b42b4f | 7107 | The default; 8.2M commits | **Failed P4** while growing: 354 commits, up to 7.3 s, 281 of them behind a repair. Every other rule held, the narrowed ones too. |

In run 15 the first node used 7 to 7.8 of its 8 cores for the first 7 s of growth, while the others used at most 3.2. The full, old and cloned disks cost at most 1.6 s, and all nodes were ready 8 s after
their start from the outage. So it reproduced only the first of run 14's failures. It had the slow disk on the wrong node and cheaper syncs, and rebuilt the wiped node in 28 s, where run 14 had not in 40. The corrected timeline was not run on that commit.

Six rehearsals ran at 100 commits/s on six crowded cores, with timelines of their own. The first failed by the two traps, the second passed, and two more failed by restoring with no backup or while an old node ran.
The last two broke only limits of time. They showed two things whose causes were not found:

- When all five nodes got SIGTERM together, the last took 12 s to exit, twice, and once over 20 s. In the two later rehearsals it took under 6 s.
- After a restore, accounts whose deletion had been falsely announced during the outage stayed hidden for up to 30 s after the restore had ended. The hosts' limits were very low, but some were still hidden 20 s after those had been lifted.

# The fourth round: the same timelines, on all 32 cores

A fourth model ran the drill and read its samples. It read engine code only around the commits whose tests it reviewed. No mark or rule was loosened. Each repeat followed a change to the product, and kept its seed.

| Run | Commit | Timeline and seed | Result |
|---|---|---|---|
| 16 | 03bfc11 | `faults`, 7107 | **Failed**: 24 s after the wipe, 12 second fetches, and a clone that never took over |
| 17 | 03bfc11 | `procedures`, 11495 | **Failed**: 46 s after the restore, and one account hidden for too long |
| 18 | 35156d7 | `faults`, 7107 | Every rule held. At most 4.2 s where 5 is promised. |
| 19 | 8cda9c6 | `procedures`, 11495 | **Failed**: one account hidden for too long. At most 3.1 s where 5 is promised. |
| 20 | 8cda9c6 | `faults`, 7107 | Every rule held. At most 3.6 s where 5 is promised. |

## Run 16: two of three copies

The slow disk was now a far node's. **The run failed P4** in the window of the wiped disk, with 182,438 late commits, up to 24 s, and 13 accounts that were shown again late.
The machine had 4 to 10 cores idle meanwhile. Run 14's guess held here: three shards had lost two of their three copies.

| Time | State |
|---|---|
| 307 s | Node 0, which is far, starts on its old disk. It needs 39 snapshots, 4.3 GB in all. |
| 314 to 330 s, 340 to 352 s | It receives a steady 56 MB/s, the rate of one far connection, where 200 MiB/s is allowed. |
| 308 to 338 s | `/readyz` says that its replicas are catching up, but the status lists no problem. |
| 340 s | Node 4 is wiped, with 15 of node 0's replicas still behind. Shards 32, 48 and 51 have no leader. They carry about a tenth of the commits. |
| 340 to 356 s | Node 0 finishes 11 snapshots while those three wait. |
| 347 s | All five nodes are unready, and end every feed. Mean lag goes from 2 to 15 s, so about 85% of the late commits were in healthy shards. |
| 357 and 363 s | The three shards have leaders again. |

The guarantees count a node as down until it has caught up, so they did not promise this window. The mark was kept, because those lines show faults that could be fixed: 27c5543 and 0e4a888.

**Twelve second fetches** came within 0.21 s of node 1's waking from a pause of 28 s. They were for repos that had first been seen early in that pause. 282a154 fetches only soon after a proof of the lead.

**A mistake of the drill's.** Copying the disk for the clone took 16.7 s, where the timeline allowed 12. The clone had run for 11.6 s of its 16 when the original woke, and rightly exited.
So no takeover was tested, and the run failed for that too. Since 35156d7 that step's later actions count from the clone's real start.

## Run 17: after a restore it is the consumers that are late

No action failed, and every procedure before the restore cost at most 2.0 s. **The run failed P4** from 123 s after the restore
began, with 68,326 late commits, up to 46 s. Run 13 had 88 s. The machine had about 6 cores idle in that window.

The restored cluster ran from 392 s. No repo was behind at 438 s, and from 444 s it applied 15,000 commits/s with a p99 of 0.2 s. But all five consumers had started again, and were loading until about 525 s.
A repo's commits reach a consumer only after its snapshot, and the `heads` consumer got about 10,000 changes a second. From 426 to 552 s backfill was paused for the `full` consumer, whose backlog reached 633 MB.
That pause also held up the others' snapshots of busy repos.

One account, whose deletion was falsely announced during the restore, was still hidden 110 s after the cluster's start. The third round's rehearsals had shown the like.

## Runs 18 and 20: two passes, and what they do not show

Node 0 now caught up from its old disk in about 33 s, where it had taken 55, and the status named it meanwhile. That is all the time there is: 2 s before the wipe it had 3 replicas
to go in one run, and 2 in the other. No shard stayed without a leader, so **neither run tested the urgent snapshots, or feeds that go on without some shards**.

The clone took over 15.2 and 11.5 s after its start, of the 16 that it gets. The docs speak of a wait of 8 s. In run 18 it used one core for the first 11 s, and why was not found.
Copying its disk took 15.4 and 18.7 s, so under the old timing it would not have taken over in either run. No unchanged repo was fetched twice.

Run 15's 7.3 s while growing did not recur: runs 16, 18 and 20 had 1.9, 2.5 and 2.6 s. The product had changed, but they also had six more cores. Run 14's 15 s on a full disk was not reproduced on any build.

## Run 19: the account that stays hidden

8cda9c6 lets a repo with waiting commits be replayed past a slow consumer. With it the `heads` consumer had the whole stream about 60 s after the cluster's start, and no commit was late.
The `full` consumer's backlog reached 1.2 GB, and first loads stood nearly still until 25 s after the traffic. No rule covers either.

Again one account was hidden for too long, and the record gave the cause. It had been loaded after the backup, so the restored cluster held no copy. The false deletion hid it, and its host was asked
only with its first load, at 516 s. Eight accounts waited so, until 510 to 529 s; those in the backup had been asked about by 421 s. The judge saw one of the eight, because no feed carries
such an account and few reads ask for it. No records are withheld, but the status is wrong for as long as the first load takes.

This was not fixed. 22e7c79 states it as a limit, and the rule stands, so `procedures` still fails.

## The promises, listed a fourth time

These are promised and have no rule, beyond those that the third round lists:

| Source | Promise | Why the judge lets it through |
|---|---|---|
| feed.md | A consumer never holds up another's live changes; the busiest repos come first; open feeds go on while some shards have no majority | Lag is until the first client sees a commit. It shows these only when all consumers suffer. |
| feed.md | A cut-off node ends its feeds in about 3 s; a message comes every second | The recorder moves on after a silence, and nothing counts it. |
| feed.md, alerts.md | `consumers resume`; `ConsumerRestored`; a consumer that was created after the backup; a Go app's position is refused | The recorder always drops its consumers, and all are in the backup. |
| feed.md | Backlog limits and lapsing; an ack is saved within a second, and sent again after a failover | No consumer stops for long, and repeats are not bounded. |
| tap.md | Several clients on one queue; an event comes again after a minute | There is one client, which acks everything. |
| hosts.md | Requests that wait at a stalled host count against its limit | No host stalls. |
| operations.md | The status names each problem; a ready node means that another may be lost; a drained node stays drained; a dead node's copies are rebuilt after `--dead-after` | The status is sampled, not judged, and no node stays away for five minutes. |
| operations.md | Upgrades, a changed address, and the table of mistakes that are caught | No step does them. |
| replication.md, architecture.md | The pace and order of snapshots; the rationing of reads; at most 80 ms more lag on a busy node | Only their effect on the 5 s is seen. |
| P3, P4 | Lax, unreachable and very large hosts; a change of 2 GB | The network has none. |

## The changed tests

Each test that was changed or removed from 6b42b4f to 03bfc11 was read as a diff, but for a benchmark and the tests of leads by traffic, which went with that feature.

| Commit | Test | Finding |
|---|---|---|
| 1d596f8 | `WriteExportNeverFinishesAWrongRepo` | **Looser**: a record that differs from its CID is no longer refused. The one caller computes each CID from the bytes, so damage still changes the root. |
| c25c0c7 | `RowsAreFoldedWhileCommitsGoOn` | The same assertions and seed, with one busy repo where there were two, to pass the new threshold |
| 2390cc8, 0ca1b6d, ed01744 | Overload, seats, the cost of snapshots | Each went or changed with its mechanism. What replaced it is tested as closely. |
| d1927d9, 97aaf35, 6d92928 | A snapshot's log, errors between nodes, the slow disk | Stricter |
| 9532a73, a3ab305, 0140a10, 16d773a, e3d0be3, 70b0d13 | Renamed calls, rigs, the runner's polling, the restore | As strict |

# The fifth round: separate machines, after the rewrite

The store, the feed, snapshots, the log's recovery, identities, account status and failover had all been rewritten. A fifth model, which wrote none of that and read none
of its code, listed the promises from the docs and ran both timelines on separate machines. The recorder needed no change for the new feed. No mark or rule was loosened.

## The promises, listed a fifth time

| Source | New or changed promise | Rule |
|---|---|---|
| feed.md | One log for all consumers: a slow or absent one holds up nothing | New: each consumer is timed against the first client, and the `heads` consumer is held to the window's lag. The rule was written before any record had been judged. |
| feed.md | A new consumer gets snapshots from the stored copies, with no gap or repeat; a cursor brings the same changes again | The chain rule, with a consumer that joins late and one that moves every 4 s |
| tap.md | An id is a place in what the consumer is sent, and the same on every node | The rule on ids |
| apps.md | Counters and indexes are exact, now that each replica merges its own layers | Counts and searches under load, and final counts on every node |
| replication.md | A node replays its log after a power loss; a snapshot is taken in as tables; a dead process's leads move at once | Nothing seen goes back, and the final reads cover the rebuilt node |
| feed.md | Workers, `dids`, `from`, `replace`, lapsing, and a purge leaving the log | None |
| replication.md | A damaged log heals from its peers | None; no step damages a file |
| accounts.md | A relay's takedowns, bans and redirecting hosts | None; the recorder's network has only the hosts' own statuses |
| jetstream.md, export.md, postgres.md | The other outlets | None |

The `faults` timeline lost its clone and its wipe. It gained a power loss on three of five, and a machine that is destroyed and replaced, and so lasts 640 s.
In `procedures` the lost machine was a kill and an emptied directory.

## Runs

| Run | Commit | Timeline and seed | Result |
|---|---|---|---|
| Trial, one node at 200 commits/s | 38c37d6 | None, 1 | Every rule held. |
| 21 | 38c37d6 | `faults`, 81301 | **Failed P4** from 173 s on: 2.5M commits, up to 56 s. Five searches broke P5. |
| 22 | 38c37d6 | `procedures`, 81302 | **Failed P4** from 194 s on: 1.8M commits, up to 20 s, and the `heads` consumer 17 s behind. Eight searches broke P5. |
| 23 | 0913fd7 | `faults`, 81301 | **Failed P4** while growing: 27,007 commits, up to 15 s. The `heads` consumer was over 5 s behind then, during the rebuild and on the slow disk. |
| 24, final | 1fd7ea3 | `faults`, 94017 | **Failed P4** after a machine was destroyed: 364,171 commits, up to 16 s, and 29 late showings of accounts. Two searches broke P5. |
| 25, final | 1fd7ea3 | `procedures`, 94018 | Every rule held. |

## Runs 21 and 22: a link no faster than the stream

The machines fell into two zones, with about 60 MB/s a connection between them and 200 within. In run 21 the relay was in the other zone from all five nodes, and in run 22 from at least four.
**The check's mistake** was not to measure that first. Frames grow with the repos, so the stream passed 60 MB/s after about three minutes, and whatever lag a fault had caused then stayed.
Run 23 kept the load, the timeline and the seed, on the same machines but one and a newer commit. It put the relay in the zone of three nodes, and that lag was gone.

Each of the 13 searches left out an account that had come back over 5 s before, and was still hidden for the lag. The `heads` feed showed each of them again only after that search.
So no record was lost, but the rule counts such a search under P5, and it was left so.

Run 21 also showed a fault of the product's. With commits 20 s late, the status gave a p99 of 0.19 s and no alert about it, since lag there starts at a commit's arrival. The alert `StreamLate` came of that.

## Run 23: growing

The first node was short of CPU, by its own lag of up to 5 s, and feeds stood still for up to 15 s. The checker guessed at turns on the catch-up connection, and was wrong: no replay had been opened.
[catch-up-flow.md](catch-up-flow.md) has the cause that was found.

## Runs 24 and 25: the final code

The links were measured first. Run 24 had run 23's layout, with two nodes in the other zone, and run 25 had one zone. Neither was repeated.

Growing cost 1.7 s in run 24. That does not prove the fix: its first node happened to be the fastest of 14 machines, and run 23's was the busiest of its five.

The machine was destroyed at 532 s, and lag was normal until 543 s. From 545 to 558 s all four nodes in turn gave up the relay as too slow, while they used 55 to 72% of their CPU.
The relay's machine had 32% of its time stolen from 530 to 570 s, which is the likely cause. Handing the relay to a far node, whose link is slower than the stream, may have added to it. Run 23 had 3.0 s in the same window.
`StreamLate` was raised. Both searches were for accounts that had returned over 5 s before. A read found one still hidden 1.1 s after its search, and the other 0.3 s before; the record was not searched further.

## The first release's results, as the manual gave them

### One machine

One run of each timeline at 8cda9c6, with the default load and the commands above, on all 32 cores of an AMD EPYC virtual machine.
No revision, record or count was wrong, no server refused a request, no action failed, and every node ended ready.

| Timeline | What was done | Longest lag |
|---|---|---|
| `faults`, seed 7107: **passed** | One node from empty, and growing to five | 2.6 s |
| | One is killed, paused, cut off either way, or loses power | 2.5 s |
| | One disk is slow or full | 1.5 s |
| | One disk is an old copy, wiped or cloned | 3.6 s |
| | A split into two and three for 8 s; no lag is promised | 8.8 s |
| | All lose power for 16 s; no lag is promised | 30 s |
| `procedures`, seed 11495: **failed** | A rolling restart, a replaced machine, backup, drain, remove and rejoin | 2.1 s |
| | All stop, and a backup from outside the relay's window is restored in 57 s; no lag is promised | 135 s |
| | From 63 s after the restored cluster's start | 3.1 s |

**`procedures` fails the limit on showing an account again.** One whose deletion was falsely announced during the restore was still called deactivated 109 s after the cluster's start.
It was not in the backup, and waited for its first load. The host is now asked at once, which `TestAFalseDeletionOfARepoThatIsNotLoadedIsCheckedAtOnce` guards; this timeline has not been run since.

**`faults` passes narrowly.** The node with the old disk caught up within 2 s of the next node's wiping. Had it been later, some shards would have lacked a majority until their copies arrived.
A run one commit earlier passed too, with 4.2 s on the slow disk. Both seeds had failed on earlier builds and were used to find the faults, so neither is fresh.
[The journal](#runs) has every run.

### Separate machines, on earlier builds

These runs are of builds up to 9dcf901, and have not been repeated on the current one. They used the default load, on virtual machines of 8 cores whose processors differ by up to a factor of two, with one more for the recorder.
They are the latest of each kind there. In all four no answer was wrong, no server refused a request, and no node panicked.

| Nodes | Seed | What was done | Longest lag |
|---|---|---|---|
| 3 | 7101 | One is killed, cut off, or loses power | 3.4 s |
| 5 | 7105; 7107 | Growing from one node | 1.7 s; **12 s** |
| | | One is killed, paused, cut off either way, or loses power | 4.3 s; 2.2 s |
| | | One disk is slow or wiped | 4.3 s; 3.0 s |
| | | One disk is full, an old copy, or cloned | 2.1 s; **15 to 24 s** |
| | | A split into two and three for 8 s; no lag is promised | 6.7 s; 2.6 s |
| | | All lose power for 15 s; no lag is promised. Seed 7105 caught up within 30 s of their start. | 35 s; 42 s |
| 5, two relays | 7106 | A rolling restart, a replaced machine, backup, drain, remove and rejoin | 2.9 s |
| | | Restore from outside the relay's window. The run fails a mark of 5 s set 75 s after it. | 221 s |

**Seed 7107 failed the limit of 5 s there.** Two of its nodes were in a distant zone, and one of 7105's. In both runs one such node was not ready
again in time for the final reads, which covered the other four. Today's rules fail both for that.

# The sixth round: erasure, hiding and backups of changes

A sixth model, which wrote none of the product, listed the promises from the docs again. It read engine code only to find the cause of a failure. No mark or rule was loosened but the one named below.

## The promises, listed a sixth time

| Source | Promise | Rule |
|---|---|---|
| erasure.md | No read returns anything of an erased or hidden account, at once, and nothing brings it back | New. The recorder gives an order every 5 s, and every node is asked about all those accounts until the end. The order binds from its reply, across restores too. Half of the erased accounts go on committing. |
| erasure.md | Consumers are told, and a new one is sent nothing | New. **One excuse came with it:** `CursorLapsed` passes if the consumer still held an account 30 s after its erasure, as the page says. |
| erasure.md | `--exclusions` carries the orders over a restore | The same rules. `procedures` exports the list before it stops. |
| apps.md | A hidden account leaves Larkfeed's counts, and returns | A third of the hidden accounts stay so, and the final counts must be exact without them. |
| operations.md | A backup has all that was committed before it began, also one of changes through another node | New: the mark `backup`. Before, a restore excused everything, and an empty backup would have passed, since the mirror fetches what it lacks. |
| feed.md | No consumer delays another | All four are now held to the window's lag, where only `heads` was. The rule was written before any new record was judged. Run 25 might have failed it, with 5.4 s. Runs 28 and 30 did, and it was kept. |
| guarantees.md | Other shards go on while some have no majority, and a gap is repaired | New timeline `gap`, under the old rules. That the other shards go on in time is not judged, since the recorder does not know the shards. |
| erasure.md | The bytes leave the disks; the identity goes; hiding a host; the report | None |
| operations.md | `collections set` | None |
| feed.md | `replace=true`, `from=ack`, `TakenOver` | None |

The orders add to the load of every timeline: an erasure every 20 s keeps all nodes rewriting their data files. So these runs are somewhat harder than runs 24 and 25.

**The changed rule for counts** (7d2c0c2) is sound, but weaker than the old one, as it must be. While an account is hidden, and for two lags after its return, the lower bound
drops by the most records that it ever has. That also goes for migrations and false deletions. One planted breach, a count that is one short, had to be moved out of that slack.
Its new half, that a hidden account is not counted, can hardly fire under load: the upper bound includes all commits and loads in flight, and most accounts have a few dozen records.
The accounts that end hidden close that hole.

## Runs

| Run | Commit | Timeline and seed | Result |
|---|---|---|---|
| Three trials of the drill, at 10 to 300 commits/s | bbba3e6 | Parts of `procedures`, 2 to 4 | **Failed**: no backup ended in time. Two had only two cores, which the readers alone fill. |
| 26 | bbba3e6 | `procedures`, 52601 | **Failed**: the backup had not ended after 210 s, so there was nothing to restore. It was stopped without a verdict. |
| 27 | bbba3e6 | `gap`, 52602 | Every rule held. At most 4.5 s where 5 is promised, with three nodes in the other zone. |
| 28 | 3a98127 | `faults`, 52603 | **Failed P4** while growing: 104 commits, up to 6.7 s. **Failed** the new rule for consumers: 309 changes, up to 5.6 s. |
| 29 | 3a98127 | `procedures` with a backup of changes, 52604 | **Failed**: that backup was cut off by the stop of all nodes. It was stopped without a verdict. |
| 30 | 3a98127 | `procedures` with run 25's steps, 52604 | **Failed** the new rule for consumers after the restore: 53,353 changes, up to 13 s. Every other rule held. |
| 31 | 3a98127 | `chain`, 52605 | Every rule held. The backups had to hold 11,855 repos. |
| Two trials of the drill, at 300 commits/s | 3a98127 | Part of `procedures`, 4 | The first still had run 29's step, and **failed** as that did. In the second every rule held. |

## Run 26: a backup that waits in every shard

Run 25's backup took under a minute. Now it stood still again and again, also in a nearly empty mirror, and a dump of goroutines showed it in `AwaitErasure`.
Each shard waited for all purges that were acked when its turn came, and a purge stays in the log for 30 s. With a deletion every 4 s that is about 2 s a shard, and at worst 30.
The checker first blamed the two cores of its trials, and then the pacing under strain. Since 6b9bbba a backup waits only for the purges from before its start.

## Run 28: growing, and a consumer that moves

The destroyed machine, which cost 16 s in run 24, now cost 1.9 s. The first node was of middling speed, where run 24's had been the fastest. While the others joined it had under 10% of its CPU idle,
and mean lag rose to 1.8 s. Only two repos went over 5 s, and both were being looked up. One migrated at 38.6 s, and its DID was not looked up until 42.3 s.
The other had been reactivated at 4 s, so each of its commits needed a lookup at most 2 s old. Those came every 2.0 s before and after, but 4.2 and 6.0 s apart just then.
So a lookup seems to take several trips through a node that is behind. That was not proved.

The `full` consumer moves every 4 s. At 184.5 s it came to the node whose sends were lost, and was refused after 2 s with no change. The next node, a healthy one, sent it 62,000 changes in 4 s,
which is only the live rate. Changes of 185.4 s reached it at 190.7 s, over the connection after that. Whether the node, the link or the recorder's decoding was the limit is not known.

The marks were fixed at the start, and the faults slipped by up to 7.5 s. So the outages were 3 and 5 s longer than in run 24, and left less time before the next promise.

## Runs 29 to 31: a step that did not fit

The whole backup now took 64 s. The backup of changes followed it, beside the rebuild and the drain, and had reached shard 61 after 146 s. The nodes were 70 to 90% busy, and the one that served it
lost up to a third of its time to its host. No stall was seen, but none was looked for with a dump. A backup of changes reads the whole change log, which at this load is much of the store: in run 31 it was larger than its base, 916 MB to 700.
The docs promise no time for it, so **the step was the checker's mistake**. `procedures` got run 25's steps back, with the same seed and machines, and the chain got a timeline of its own, whose spacing was chosen after run 29.

**A second mistake** was to keep that machine for run 30, where it lost 40 to 58%. The backup took about two minutes and the restore 75 s, where run 25 had under one and 29 s. That left 46 s before the next promise, in place of 94.
Commits were in time even so, and so were three consumers. The `full` one was still being sent all repos, and got 5,000 to 10,000 changes a second where 15,000 were made. Run 25 had 12 s for it in the window before, so the weak machine may only have moved that past the mark.
feed.md says that a live commit waits in its shard for about a second's worth of repos.

## The fifth round's results, as the manual gave them

Each timeline was run once at 1fd7ea3, on a fresh seed and at the default load, with backfill running. Each had five nodes and a recorder on
separate AMD EPYC virtual machines of 8 cores, whose speeds differ. The machines were joined by tunnels, at about 200 MB/s a connection within a zone and 60 between zones.
A power loss killed the program and dropped its unsynced writes. Where several nodes lost power, they were frozen together first.

**The faults failed, and the procedures passed.** In neither was a revision, record or count wrong, no feed had a gap or a repeat, no server refused a request, and no node ended by itself.

| Faults: seed 94017, 9.6M commits in 640 s, two nodes in the other zone | Longest lag | `heads` consumer, behind the first client |
|---|---|---|
| One node from empty, and growing to five | 2.9 s | 1.4 s |
| One is killed, paused, or loses power | 1.9 s | 1.1 s |
| One is cut off, both ways or either way | 3.2 s | 3.3 s |
| One disk is slow, full, or an old copy | 3.4 s | 3.4 s |
| A machine is destroyed, replaced after 33 s, and rebuilt | **16 s** | 2.3 s |
| The lone node restarts; no lag is promised | 12 s | 1.4 s |
| A split into two and three for 8 s; no lag is promised | 8.7 s | 9.2 s |
| Three of five lose power for 14 s; no lag is promised | 22 s | 18 s |
| All lose power for 19 s; no lag is promised | 28 s | 21 s |

**After the machine was destroyed, 364,171 commits were later than 5 s**, and accounts were shown again late. Two searches left out such an account, which breaks the rule for P5.
The lag rose 11 s after the loss, and was gone 40 s later. Every node in turn found that the stream arrived too slowly, and the relay's machine lost 32% of its CPU time to its host meanwhile.
That is the likely cause, but it was not proved.

| Procedures: seed 94018, 7.2M commits in 480 s, two relays, one zone | Longest lag | `heads` consumer, behind the first client |
|---|---|---|
| Five nodes from empty, and a rolling restart | 2.6 s | 0.3 s |
| One is killed, a backup is taken, and it is rebuilt from an empty disk | 2.1 s | 0.7 s |
| Drain, remove and join again | 1.6 s | 1.5 s |
| All stop, and a backup from outside the relay's window is restored in 29 s; no lag is promised | 174 s | 2.7 s |
| From 94 s after the restored cluster's start | 0.8 s | 0.3 s |

The faults differ from the drill's timeline: they have no clone, and add the loss of three nodes and the destroyed machine. Growing passed with the fastest machine as the first node;
[a first node without CPU to spare](../docs/guarantees.md#p4-commits-can-be-read-within-five-seconds) can miss 5 s. The drill itself has not been run on this build.

# The last round

## The final checks

| Check | Commit | Result |
|---|---|---|
| An independent tester's record of clients' requests under faults, with its own checker | 5a4ce58 | Of 152 promises 45 held, 75 held in part, 3 broke and 29 were not checked. Three of its four finds are fixed. |
| The same script, on a new seed | ffcd525 | Every check held. It leaves out the fourth find, the silent cut from the relay. |
| 1,000 fresh seeds of `TestSeeds`, from 900001 | a4313d4 | One failed: [a forgery after a lost window](bugs/forgery-after-a-lost-window.md). |
| The testers' 75 scripts of the worst bugs, consumers, privacy and the cluster | a4313d4 | 71 passed. K14 and K22 are in the README's known issues. K63's script ignores the header that tells of the loss. `disks-1-grow` once could not set its scene, for no known reason, and then passed 18 tries. |
| Their 30 scripts of sync | ffcd525 | 28 passed, `backup-3` only on idle cores, which its scene needs. K06 and K29 are in the known issues. |
| Data, backups and cursors of both releases, by an independent tester | 5a4ce58 | All opened whole, but after a refused start beside nodes of format 1, which is fixed. |
| `go test ./...` on two cores | 2710010 | Passed, in 15 minutes. |
| The demo, from a clean clone | dcc4d8c | `ok` |

The two slow scripts were not run again.

## Earlier drills, as the manual gave them

### On one machine, at full load

These are three runs of `drill --steps pause,old,wipe` at deb6f00, on seeds 60611 to 60613, with 32 cores and nothing else running. No answer was wrong. **All three failed a limit of time.**

| Step | Longest lag in each run | Commits over 5 s |
|---|---|---|
| Growth from one node to five | **12.5, 9.7 and 5.02 s** | 25,746, 320 and 1 |
| A pause, an old disk, and a wipe | 2.4, 2.4 and 2.3 s | None |

In the first run one consumer also got one change 5.1 s late, after the traffic. The [journal](bugs/growth-from-a-busy-node-is-late.md) compares them with the second release.

### On one machine, at a reduced load

These ran at 3f53d5b, but for `procedures`, which ran at ee7202d. All nodes and the recorder shared eight cores with other tests, or twelve in `procedures`. No record or count was wrong in any run.

| Timeline and seed | Commits/s, repos, `--cores` | Longest lag where 5 s is promised | Verdict |
|---|---|---|---|
| `faults`, 60611 | 3,000, 12,000, 4 | 4.6 s | Passed |
| `procedures`, 52604 | 3,000, 12,000, 4 | **5.7 s** | **Failed**: nine commits were late in the first half minute, and a consumer was 5.1 s behind in the drain. An account that was falsely said to be deleted stayed hidden for 6.8 s, and one search left it out meanwhile. |
| `gap`, 52602 | 1,000, 5,000, 2 | 2.9 s | Passed |
| `chain`, 52605 | 1,000, 5,000, 2 | 3.8 s | Passed |
| Growth, and a wipe 6 s after an old disk, 52603 | 3,750, 15,000, 2 | **10.6 s** | **Failed**: commits, consumers and accounts were late during the growth from a node with no CPU to spare. One account took 5.9 s after the wipe. |


## The last results before fitness

### On one machine, at full load

These are three runs of `drill --steps healthy` at 3a2d50d, on seeds 60611 to 60613, with 32 cores and nothing else running. They cover only the growth from one node to five. **All three failed.**
The longest lags were **10.5**, 2.5 and **7.7 s**, with 396, 0 and 484 commits over 5 s. Only the head of each verdict was kept, so it is not known which rule the second broke.
The lags follow the CPU time that the machine's host withheld; the [journal](bugs/growth-from-a-busy-node-is-late.md) has more runs. No whole timeline has run at full load on this version.

### On one machine, at a reduced load

These ran at fde487f, but for `gap`, which ran at 2710010. Each had `--cores 2 --record=--rate=1000 --record=--repos=5000`, on six to eight cores beside other tests. No record or count was wrong in any run.

| Timeline and seed | Longest lag where 5 s is promised | Verdict |
|---|---|---|
| `faults`, 60611 | 3.8 s | Passed |
| `procedures`, 52604 | **5.3 s** | **Failed**: four commits of one repo in repair were late after a machine was lost, and two accounts were shown again up to 5.9 s late in the rolling restart. |
| `gap`, 52602 | 3.7 s | Passed |
| `chain`, 52605 | 2.9 s | Passed |

### On separate machines

The timelines ran at 3a98127, but for `gap`, which ran at bbba3e6. All had 15,000 commits a second, backfill, and the operator's orders. Each had five nodes and a recorder on
separate AMD EPYC virtual machines of 8 cores, whose speeds differ. The machines were joined by tunnels, at about 200 MB/s a connection within a zone and 60 between zones, and two or three nodes were in another zone than the recorder.
A power loss killed the program and dropped its unsynced writes. Where several nodes lost power, they were frozen together first.

**`faults` and `procedures` failed limits of time, and `gap` and `chain` passed.** In none was a revision, record or count wrong, no feed had a gap or a repeat, no erased or hidden account
was served, no server refused a request, and no node ended by itself. The last column is that of the slowest consumer, with its time between connections.

| Faults: seed 52603, 9.6M commits in 640 s | Longest lag | A consumer, behind the first client |
|---|---|---|
| One node from empty, and growing to five | **6.7 s** | 2.9 s |
| One is killed, paused, or loses power | 1.5 s | 3.1 s |
| One is cut off, both ways or either way | 2.9 s | **5.6 s** |
| One disk is slow, full, or an old copy | 2.4 s | 1.4 s |
| A machine is destroyed, replaced after 41 s, and rebuilt | 1.9 s | 4.0 s |
| The lone node restarts; no lag is promised | 10 s | 1.2 s |
| A split into two and three for 8 s; no lag is promised | 9.5 s | 8.9 s |
| Three of five lose power for 17 s; no lag is promised | 44 s | 24 s |
| All lose power for 24 s; no lag is promised | 49 s | 31 s |

**While the cluster grew, 104 commits were later than 5 s.** [The first node had no CPU to spare](../docs/guarantees.md#p4-commits-can-be-read-within-five-seconds). All were of two repos
whose commits needed a lookup of their DID, after a migration and after a reactivation.
**The `full` consumer got 309 changes later than 5 s**, after it had moved to the node that was cut off. The cause was not found.

| Procedures: seed 52604, 7.2M commits in 480 s, two relays | Longest lag | A consumer, behind the first client |
|---|---|---|
| Five nodes from empty, and a rolling restart | 2.7 s | 4.5 s |
| One is killed, a backup is taken, and it is rebuilt from an empty disk | 1.8 s | 2.1 s |
| Drain, remove and join again | 3.8 s | 4.3 s |
| All stop, and a backup from outside the relay's window is restored in 75 s; no lag is promised | 132 s | 34 s |
| From 46 s after the restored cluster's start | 3.4 s | **13 s** |

**After the restore the `full` consumer got 53,353 changes late**, while it was still being sent the repos anew. One node lost about half its CPU time to its host throughout that run.
An earlier run on the same seed and build also took a backup of changes, during the rebuild and the drain. It had not ended after 146 s, when all nodes stopped, so that run failed without a verdict.

| Timeline | What was done | Longest lag | A consumer, behind the first client |
|---|---|---|---|
| `gap`, seed 52602 | Before, and from 90 s after the two nodes' return | 4.5 s | 2.8 s |
| | Two of five are down for 30 s, and the stream has a gap; no lag is promised | 47 s | 36 s |
| `chain`, seed 52605, 41,250 repos | A whole backup in 38 s, one of changes in 53 s, and from 81 s after the restored cluster's start | 1.2 s | 2.3 s |
| | All stop, and the two are restored in 40 s; no lag is promised | 66 s | 7.1 s |

The faults differ from the drill's timeline: they have no clone or wipe, and add the loss of three nodes and the destroyed machine. Of the drill itself, only the backup and restore of `procedures` were run on this build, at 300 commits a second. They passed.

## Before the fourth release

A tester who wrote none of the code recorded seven consumers and the reads of three nodes of 6 cores at 5f9b11ac: 2.42M commits at 15,000 a second, through 19 faults. No record, count, read or order was wrong.

The promise of five seconds did not hold. Lag stayed under it through a kill, a pause of 8 s and a cut. After a plain restart the cluster fell behind, to 70 s, with no further fault but a pause of 1.7 s.
The nodes were at 80 to 90% of their CPU before that, with fewer cores than the manual asks for. Their logs show [verdicts going round](late-consumers.md#the-whole-timelines): 22, and the first in the second of that stop.
Whether those caused the backlog or only followed it is not measured. The next thing to try is to count late commits as no flaw while most nodes' cores are full.
