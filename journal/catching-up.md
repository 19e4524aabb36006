# Catching up, and the audit's late commits

**Problem.** The [audit](independent-check.md) found lag past 5 s in five places, and never saw a cluster catch up under load.
Its record has lag but no causes. So its timeline was played again while each node's status, CPU and traffic were sampled
every second: 15,000 commits/s with backfill, four nodes of 8 cores and a fifth machine for the network. One of the four
happened to be in a distant zone, where a connection carries about 45 MB/s of the stream's 61.

| Symptom | Cause | How it showed |
|---|---|---|
| Growing: 19 s | The reader was whoever led the last shard. It fell to the distant node, and stayed. | The relay sent 42 MB/s for 100 s, every node was half idle, and its own lag was 0. |
| No catch-up after an outage | The live connection filled a ring that nobody could use, and the replay read the stream once for each group of shards. | 60 s after the restart all 64 shards were behind, after 64 replays, with the relay sending four times the stream. Backfill ran on. |
| A slow or full disk: 5 to 13 s | Reads prefer the local replica, and waited for it however far behind it was. | Commits were applied at full rate, while a feed on that node got 843 changes in 17 s. |
| A lone node: 6.2 s | A pause held repos that were already downloaded, and their commits with them. | Read from the code. Here the old build gave 3.0 s and the new 1.1 to 1.2 s. |
| A repair in a partition: 6.4 s | A host's new owner waited ten requests' worth before its first: 3.6 s at the audit's small hosts. | Arithmetic: 1.2 s to elect, 1.05 s of lease, that wait, and 0.5 s of grace. Here it reached 3.9 to 4.4 s. |

Whether the audit's own 19 s had the first cause is not known: nothing recorded who its reader was.

## The live connection waits

| Option | |
|---|---|
| Drop the live connection while every shard is behind | Not built. With it gone nothing knows where the present is, so it needs probes. One shard that is on time also keeps it up. |
| Rewind the live connection, and have no other | Not built. All the rules for expired cursors and refused replays would have to exist twice. |
| Stop reading when the ring is full (kept) | Bandwidth is wasted only when the ring drops a frame that is still wanted. So the ring stays put, the replay runs into it, and the shards pull the live connection along. It also covers overload. |

The danger is one slow shard making all late. "Wait while most are behind" is not enough to go on waiting: with skewed traffic the
cold shards drain first, so in any real catch-up most are idle. The test is therefore whether the stream's own timestamps gain on
the clock. The same test now decides whether a replay leaves a shard behind; before, being the busiest was enough.

The guess in `full-size-runs.md` about turns was right. A shard that was *ahead* of the replay also cut it short, so two groups never met.

## Backfill yields before it asks

`pacing.md` tried to put busy repos first among the downloaded ones, and that failed under overload. The mistake was to have so many
downloaded. Now the pause comes before the request, and the slots shrink while jobs take over a second. A repo goes ahead only once
it has waited a second *and* has commits waiting, whenever those arrive, which is the case that the earlier try starved.

Starting with 64 slots instead of 256 broke a test in which a big host's first job queued behind a thousand small ones. It had
passed by a margin of one round. A queue's first job now takes the slot that read its rows.

## Results

Greatest lag in seconds, by the audit's judge. The builds also differ by other work on CPU and storage, none was run twice, and the partitions hit different nodes. The first
three runs were cut short of the end of their backfill, so only their lag was judged. The last kept every promise.

| Window | Before, seed 5101 | Hold, yield, new reader, 5102 | Reads passed on, 5104 | Final, 5105 |
|---|---|---|---|---|
| One node, from empty | 3.0 | 1.2 | 1.1 | 0.6 |
| Growing to four | 25 | 3.1 | 1.9 | 2.3 |
| One-way partitions | hidden by that | 1.5, 4.4 | 4.0, 1.6 | 1.8, 1.5 |
| A slow disk | hidden | 12 | 4.2 | 2.8 |
| A full disk | hidden | 1.8 | 1.4 | 2.1 |
| On time again, after all were down for 10 s | not in 63 s | 9 s | 13 s | 13 s |

In the middle two runs the reader was also cut off for 10 s, 11 s after the distant node's disk had room again. That node had not
caught up, so some shards had one working replica, and lag reached 12 s. Losing only the reader cost 3.1 to 3.8 s, until its streams were
broken at the missed roll call rather than by the transport; then 1.8 s, once.

With and without the change to backfill, on otherwise nearly equal code. The `burst` runs were stopped with their traffic, so their final state was not judged:

| | Without | With |
|---|---|---|
| `burst` with no kill, three nodes: p99; longest wait of a commit behind its repo's load | 1.8 s; 15 s | 0.21 s; 7.5 s |
| Its backfill, records/s | 225,000 | 238,000 |
| The same on links of 1,100 Mbit/s, with the final code: p99; greatest lag; longest wait behind a load | not measured | 1.1 s; 1.6 s; 7.5 s |
| One node beside the simulator on 8 cores, two machines: p99 | 0.27, 0.30 s | 0.27, 0.32 s |
| Share of commits whose repo was loaded there | 50%, 54% | 32%, 59% |
| `backfill` with Larkfeed, records/s | 267,000, 255,000 | 260,000 |
| `stampede` on one node: the big host's allowance used | 99.4% | 99.6% |

`chaos` at 15,000 commits/s on 8 cores, for 90 s of faults and without clock skew, passed on one seed, at most 7.5 s behind, with the trial below built in. On another, a second run deleted its data while it was being judged. At 30,000 commits/s for 25 s,
within the relay's window, the old build fell 21 s behind and the new 15 s, and neither fetched a repo needlessly. So the snapshots that
`full-size-runs.md` reports were not reproduced here. One way to get them was closed: a listed revision waited at most three minutes for a late stream.

**Tried and dropped.** Letting a shard that is behind work on 4 repos at once, not 64, so that reads would wait less for a core.
At 300,000 repos, lookups during the catch-up were 195,000/s with it and 197,000/s without. It was never committed.

**Left.** Below four members each node reads for itself, and one whose link is narrower than the stream still makes its shards lag.
A download that has begun is never slowed. While a hurried load runs, no begun load pauses; what that costs the p99 on a
machine with cores to spare was not measured.

## On a quiet stream

After one restore, 442,000 commits took 245 s and 430 connections. Whether a shard is "on the way" of a replay was judged by its distance to the
ring's head, which is zero until a live frame comes. So no shard was on any other's way, and each cut the connection after half a second.
An unknown head now counts as far. In `BenchmarkCatchUpOnAQuietStream`, 14 to 15 connections became 2 to 4, and 7.9 to 8.0 s became 7.1 to 7.7 s, which is what
its shards need for their work. That benchmark shows the turns but not the 245 s, and the restore itself was not run again.

## The hold leaked under overload

**Problem.** In `ramp.toml` on separate machines, each node took in 230 to 380 MB/s and used 70, and goodput fell from 30,000 commits/s to 17,000. Moves of leads were blamed. But it began while no lead moved:
one node's status showed 30 replays of each relay, beside live connections that read on.

**Cause.** A hold does not wait for a shard that has not taken a batch for 3 s. With 25 shards and three relays, a batch of 256 frames lasts 2.3 s on average. So working shards counted as stopped, and fell out of the ring.
The replay then split them further. It leaves a shard behind that keeps others idle while they lose time, and under overload they always lose time, and the coldest shard is always idle. The groups took turns, and each read the whole stream.

| Option | Verdict |
|---|---|
| Longer patience, or smaller batches | Not built. It moves the limit, and leaves the replay's rule. |
| A larger ring | Not built. It costs memory just when the node is short of everything, and only delays this. |
| Ask the node whether most of its shards are working through late events | Chosen. Leaving one behind gains the others nothing then. If a stuck shard starves them, they run out of work, and the old rules apply again. |

It does not apply on a node that reads for others, whose shards may have room.

Three nodes of one core were offered 24,000 commits/s for 25 s, and then 3,000. One run each, on a crowded machine, with only this switched:

| | Without | With |
|---|---|---|
| Replays before the first move for relief | 20 | 0 |
| A node's intake meanwhile | up to 273 MB/s | up to 121 MB/s, nearly all from the live connection |
| Commits applied in a second, while behind | 4,600 to 10,000 | 7,600 to 12,100 |
| Greatest lag | 81 s | 47 s |

In the first run one node also lost all its leads early, and got them back slowly, which is part of that difference.
