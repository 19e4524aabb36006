# Side-loaded entries

**Problem.** A load is bound by the disk. Each node wrote 382 to 392 bytes for a record, whose packs and stages are about 140: once to the Raft log, once more from the memtable, and the rest in merges.
Those bytes also stood in front of live commits, on the entries' connection and in the log's one sync.

**Floor.** Each byte is written once on each node, and crosses TLS twice. A live entry waits for no byte but its own.

## The design

The store keeps packs and stages in [files of its own](written-once.md), and their rows hold refs. An entry holds the same refs, so the applier commits it as it is.

| Step | Rule | Why so |
|---|---|---|
| The leader | Writes a change's bodies, and announces their refs. The change goes on being prepared. | A part of 256 KB shrinks to about 1 KB, so most repos need one entry and no intent row. |
| A follower | Pulls them on the `Bulk` connection, checks each against its ref, appends and syncs them. | The log's writer never sees them. |
| The entry | Is proposed once a majority has the bodies and the rest have had 25 ms more. Until then they are [announced again](finds/growth-t-crash.md#the-bug) each second. | Entries commit in order, so one that waited for a body would hold up its shard's live commits. |
| On arrival | The follower holds an append, and those behind it, until its bodies are durable. It then overwrites the leader's refs with its own. | To Raft that is a slow link. Dropping all that is held is a loss of messages. |

Only the last step matters to safety. A follower that is behind, or that missed an announcement, takes the same path, so there is one way for a body to travel. The sender keeps no state: it reads the refs that it is asked for.

The log has a record for each file that an entry names, which also goes into the segment's summary. So a start pins the right files without reading an entry.

| Event | What it does to bodies |
|---|---|
| Trimming, overwriting | A segment pins its files until it goes. Bodies count towards `--log-limit`, and a segment with any ends after 256 MB of them or 20 s. |
| An abandoned change | Its pins end with it on the leader, and after a minute on a follower. The collector then finds garbage. |
| A power cut | Bodies are synced before their entry is written. A start checks those of unflushed entries, and the store flushes after 512 MB of them. |
| Damage | Before the flush it is damage to the log. After it the log forgets the entry, and whoever needs it gets a snapshot. A leader whose *uncommitted* body is damaged stops, as for a damaged entry. |
| Hiding, a partial load | Nothing: a body is the value of a row that is written as before. |
| Erasure | Shredding the log ends its pins, and the store's eraser then rewrites the files. |
| Backups, recovery, snapshots | Dumps have whole rows, as before. A stopped node's backup and a fork check each entry's bodies as they replay it. |
| An upgrade | Below version 7 nothing is moved, so no new message, request or record appears. |
| A full disk | The leader moves nothing, and the whole batch waits in memory as before. A full follower is told of no bodies. |

## What each step gains

`REPOS=8000 scenarios/load.sh` (16 to 17M records), three nodes of 8 cores on one disk, seeds 7 to 9 in turn. Bytes are the device's, from `/proc/diskstats`, for one node. Only this change and the store's files differ from d3119853.

| Build | Bytes a record | µs of CPU | Thousand records/s | Thousand writes, flushes |
|---|---|---|---|---|
| d3119853 | 392, 388, 382 | 27.6, 24.2, 22.7 | 494, 565, 557 | 50 to 57, 11 to 13 |
| Files, filled only as entries are applied | 377, 377 | 21.8, 18.8 | 561, 572 | 40 to 41, 9 |
| Side-loading from 200 KB | 261, 254 | 20.6, 20.7 | 719, 691 | 117 to 120, 22 to 25 |
| **From 64 KB** | **244, 244, 231** | **23.3, 19.6, 18.8** | **669, 836, 874** | 132 to 139, 26 to 29 |
| From 16 KB | 234, 244 | 19.7, 17.4 | 795, 837 | 156 to 159, 30 to 31 |

So bytes are 0.60 to 0.63 times what they were, CPU 0.81 to 0.84, and the rate 1.35 to 1.57. The first pair ran on a busier host, and the variants always ran after the bold row.

**The gain in CPU is not from side-loading.** The second row has it too, from bypassing the memtable. Side-loading saves the bytes and raises the rate. Its syncs seem to cost as much CPU as the log's copies did.

**The price is 2.5 times as many writes, and twice the flushes.** Files belong to one shard, so no two repos share a sync. That is about 2,700 writes for a million records on each node. A lower threshold saves few bytes for more of them.

## Rebuilds

A snapshot's values are read from the sender's files and appended to the receiver's, with a sync for each 8 MB beside the stream. Only their refs go into tables.
A stream's bytes now pass through gRPC in buffers that are used again, which spares each end an allocation and the receiver a copy. That was not timed alone.

`REPOS=8000 scenarios/rebuild.sh`, 2,408 MB in 64 shards, no traffic, in turn:

| | Seconds | MB written | The node's CPU, s |
|---|---|---|---|
| d3119853 | 7.7, 5.6, 5.7 | 5,325 to 5,583 | 33, 28, 28 |
| Now | 4.4, 5.1, 4.7 | 2,826 to 2,991 | 18, 21, 20 |

In a profile the copy is about a sixth of the cluster's CPU meanwhile. The nodes' indexes take a third.

Then a snapshot's first flush and its last syncs stopped holding up the next bytes. At first that dropped the last table of a node that was stopping, which `TestInterruptedSnapshot` found under `-race`.
`SHARDS=8 RATE=3000 REPOS=7000 scenarios/rebuild.sh`, under 3,000 commits/s, in turn on a busy host. The later build has other changes too, so the overlap was not timed alone.

| | Seconds | MB/s | MB written, of about 2,100 received |
|---|---|---|---|
| d3119853 | 5.3, 9.6, 4.0 | 405, 222, 527 | 2,767 to 3,904 |
| ae053c3d | 3.2, 3.0, 3.5 | 640, 681, 576 | 2,144 to 2,295 |

**The goal of 80% of the disk is not shown.** That is 31 to 45% of what `dd` wrote just afterwards, and about 60% of the default `--copy-rate`. The times include the node's start and its catching up, which these small runs do not separate. No slow link was tried.

## Lag

Side-loading's own effect on lag was not isolated. One run of `burst/wide` with it had a p99 of 0.096 s, and a mean of 8.7 ms for the stage `raft`, against 10.4 before. A threshold of 16 KB did worse there.
It also showed bodies queueing for [turns at the disk](scheduler.md), since each small sync took a whole turn.

## What was not built

- **Whole entries on the wire, thinned by the log's writer,** as in CockroachDB. It is less code. But the shared sync would first wait for the bodies' syncs, in up to 128 files, so live commits would wait longer than before. It was not measured.
- **Large appends on a connection of their own.** A group's small appends would overtake them, and Raft would refuse those.
- **Pushing bodies.** It saves a round trip, which only the load waits for. A follower that is behind would still have to pull.
- **The same offsets on every replica,** so that whole files could be copied. Each replica collects its garbage when it chooses, and a snapshot would carry that garbage. Values go from file to file unchanged anyway.

## Tests

`TestFaultsWithBodies` runs the seeded faults with two entries in three side-loaded, and a collector that deletes each file as soon as it may. Another test copies the disks before every write, rename and sync, and replays each copy.
Six bugs were planted. The tests found a leader's and a follower's missing sync, and pins dropped by the leader, by the log, or at a start.
The sixth survived: no sync before a snapshot's table is ingested. The replica is hollow until the next flush, which syncs the files.

## Left open

- A node's fitness times the entries' connection, and not the one that bodies use.
- Folds, and changes made on a repo's queue, go through the log whatever their size.
- A follower that is behind pulls in order of arrival, so one shard's backlog delays another's bodies. Backfill yields meanwhile.
