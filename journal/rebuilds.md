# A rebuild that always ends, and a faster one

**Problem.** A snapshot is of use only if the log after it still exists when it has arrived. That log was kept up to 32 GB or 8.4M entries:
73 minutes of the ordinary stream, and 20 of a backfill. Eight shards of 144 GB shared 200 MiB/s and took 92 minutes, so each was thrown away.
No run had been large enough to show it; a review found it by arithmetic.

## Ending

`scenarios/rebuild.toml` has 16 shards that take 4 s each to copy, against a log that lasted 7 s. Each change was run alone, once, on three
cores for the whole cluster. The run gives up after 180 s.

| | Snapshots installed | Shards whole | Seconds |
|---|---|---|---|
| Before | 27 | 0 | never |
| A snapshot is not slowed by its own log | 49 | 0 | never |
| Two at a time, not eight | 25 | 4 | never |
| Its log is bounded by free disk | 17, with the membership group's | 16 | 104 |
| All three (kept) | not counted | 16 | 60 |

So only the bound is a cure. The others halve the time, and keep the log that is held, and the work that a failure wastes, four times smaller.

- **Memory** was the reason for the limit on entries. Now the other groups forget their entries in a pinned segment, so only the pinned group's stay indexed.
  Copying that group's entries forward would free the disk as well. It was not built: 24 minutes of a fast backfill are 300 GB, on a disk of 10 TB.
- **The receiver says what it needs, to every voter.** Only the source knew before, so a change of leader wasted the copy, and a fixed ten minutes bounded the catching up.
- **The sender no longer slows under strain.** Backfill keeps it there by design, and backfill is what should yield.

## Speed

**Roofline.** Larkfeed's snapshots are 110 B a record. By profile a receiver pays about 3 core-seconds a GB, of which 1.4 are serial for each stream, and a sender about as much as the receiver.
Two streams could so carry 1.4 GB/s, or 13M records/s, which is about the disk's speed and above the cap of 1 GiB/s (9.8M). A link of 1 Gbit/s carries 1.1M.

On three cores for the whole cluster, with 8.8M records; one or two runs each:

| Step | Seconds | Receiver's CPU, s | |
|---|---|---|---|
| Before | 16.3, 17.9 | 20, 25 | |
| Two at a time, no cap to speak of, reading ahead | 17.3 to 20.9 | 26 to 31 | Slower. The cap was not the limit there: 44% of the receiver's CPU was compaction. |
| With Pebble's `IngestSplit` | 16.0 | 26 | Dropped, as it gained nothing beside the next. |
| Large values as tables too | 13.4 | 20 | Kept |
| The apps' rows in layers, and one table ingested while the next fills | 9.1 to 11.7 | 11 to 14 | Mostly the layers: a row is a block, not a counter. |

Packs had gone through memtables so that they would end in blob files ([snapshots](snapshots.md)). Those flushes made wide files that drew the ingested tables into compactions,
and all passed through one flusher. Now a rebuilt node has its packs inline, and a later compaction of their range copies them. By arithmetic that is
at most ten times what folding writes, some 5 MB/s. It was not measured.

With eight cores a node and 24.6M records, that gave 8.3 to 8.4 s against the first release's 20.0 to 20.3, from a warm page cache, and 8.4 to 8.7 s from a cold one. Runs so alike pointed at a timer.
The controller gave a node eight replicas at a time, and each took most of a second to add and promote, so the receiver stood idle between them. The queue is now 32 long; on three cores, with 2.2M records,
that took 6.2 to 6.7 s down to 3.1 to 3.8 (three runs each, in turn). The run with eight cores a node was not repeated, so 2.4 times is the measured gain, against a goal of three.

A young store still writes about a third more than it receives: until it has a second level, each flush of the groups' small states is compacted with all the tables.

**Lag.** With 1,000 commits/s and everything on three cores, p99 in the worst 10 s was 68, 103 and 103 ms on the first release, and 116, 96 and 168 ms now, for a rebuild
that took 4.9, 5.7 and 5.2 s there and 3.5, 2.7 and 4.9 s here. So with no core to spare it costs some lag, below the 250 ms at which it yields. Lag with cores to spare was not measured.

## Any voter may send

On separate machines a rebuild used 57 to 62% of its links. Only leaders sent, so once the nearer one was done, the rest came over the slow link alone. Now a snapshot picks its source as it begins: the voter that is sending
least to this node. A follower first passes a read barrier, so its snapshot is never older than the leader's log. A voter in the same zone always wins, since users pay for the other bytes.

`REPOS=6000 scenarios/rebuild.sh`, with `--copy-rate` of 83 and 32 MB/s on the sources standing in for links, three runs each in turn on a quiet 32-core machine:

| | Seconds | MB | MB/s | Share of 115 MB/s |
|---|---|---|---|---|
| 137e834 | 24.5 to 25.9 | 1,648 to 1,677 | 65 to 67 | 57 to 58% |
| 5048227 | 17.8 to 18.0 | 1,949 to 1,958 | 109 to 110 | 95% |

Each build loaded from its own simulator. The second had 2% more records and 17% more bytes, which was not traced. On one and the same smaller store, the two had received 525 and 530 MB.

**The first version was slower than the release** in one run, at 69 s against 49, and received a quarter more. Looking for why, we found that nothing made a follower ping a learner, so that a long snapshot lost its source
and began again. That is mended, but was not shown to be that run's cause: its cores were busy too.
