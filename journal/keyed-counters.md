# Counters sent to the shard that owns their key

**Problem.** With [the node's index](node-index.md) a count on twelve nodes still asks four of them for every key. The rival design sends each change of a counter to one shard, so a count is one lookup.
It was to ship only if it serves twice as much on twelve nodes.

**Verdict: not shipped.** With data in memory its best run served what the index's best did, and 1.5 times that among the pinned runs, for about half the CPU a count. **At depth it may well serve twice as much:**
with the runs' filters off, as for runs over 512 MB, it served 102,000 cold posts a second against 33,000 and 61,000. That is one usable run, on a busy host, with no disk in the way. Repeat it first.

The trial is [keyed-counters.patch](keyed-counters.patch), against cae5ebb7. `scenarios/keyed/compare.sh` and `run.py` run it.

## The design

- A change's deltas go into its entry's *outbox* row, and not into its shard's layers.
- Every 50 ms a node divides the outboxes of the shards that it leads by owner, and sends one message to each leader. The next round waits for all of them, so deltas come in order.
- The owner adds them to its open layer as plain counters. The same entry notes the last outbox row of each sender, so a repeat is dropped. The sender's next entry deletes what was delivered.
- So merges, the index, the totals, `Counters` and rankings work unchanged. A sum asks each shard only for its own keys, in the same batches. It trails anyway, so it passes a barrier only once a second.

Expiring counters stay with their repo. The trial trusts all shards to give an app one ID, and nothing holds a load back for its outbox.

## Method

Real nodes of 2 cores on one machine of 32, in three zones, with 64 shards, 2M records and 1,000 commits/s. A request counts 25 posts: *hot* of 20,000, or *cold* of all time. The totals get 32 MB, so that cold ones miss.
The rate is the highest with a p99 of 100 ms and no refusal, in seven or eight trials of a second. Every answer is judged; a keyed one may be up to 20 s old, and its age is noted.

**No run had a quiet host.** Those marked *shared* ran unpinned beside other work. For the pinned ones the cores waited 94 to 652 s for the host, in rounds of one to three minutes. One design's runs differ by more than the designs do.

## Counts

Thousands of posts a second, and in brackets the most at any p99. CPU is for a request, over all nodes, at that rate and less the nodes' use without reads. Pages are those of the index.

| Twelve nodes | Host | Hot | Cold | CPU, ms: hot; cold | Pages, cold |
|---|---|---|---|---|---|
| Index | Shared | 224 (246) | 169 (235) | 1.6; 2.0 | 29 |
| | Waited 94 s | 149 (149) | 112 (121) | 1.8; 2.5 | 31 |
| | 652 s | 45 (88) | 0 (73) | 3.3; 6.9 | 32 |
| Index with a barrier once a second | Shared | 180 (180) | 169 (221) | 1.0; 1.5 | 29 |
| Keyed | Shared | 225 (300) | 153 (168) | 0.8; 1.4 | 16 |
| | 305 s | 225 (332) | 169 (251) | 0.8; 1.1 | 16 |
| | 287 s | 203 (223) | 113 (113) | 0.7; 1.3 | 17 |
| | 492 s | 67 (136) | 75 (89) | 1.9; 1.6 | 18 |
| Index, no filters | Shared | 134 (134) | 61 (75) | 2.1; 5.3 | 183 |
| | 305 s | 0 (81) | 33 (75) | 5.9; 6.6 | 184 |
| Keyed, no filters | 305 s | 150 (216) | 102 (112) | 1.3; 2.2 | 106 |
| | Shared and swamped | 0 (59) | 0 (30) | | 126 |

| Three nodes, side by side: shared; 652 s; 94 s | Hot | Cold | Pages, cold |
|---|---|---|---|
| Index | 51 (56); 38 (38); 23 (28) | 57 (69); 41 (45); 20 (37) | 25 |
| Keyed | 38 (62); 38 (49); 38 (38) | 56 (79); 41 (41); 38 (39) | 18 to 19 |

There the load's merges spoilt the baseline, so CPU comes from runs at fixed rates, side by side on the shared host. The first two on twelve nodes were short of cores.

| Index; keyed | Requests a second | Hot, ms | Cold, ms | Pages, cold |
|---|---|---|---|---|
| Twelve nodes | 2,000 hot, 1,000 cold | 2.4; 1.3 | 3.2; 2.5 | |
| | 3,000 and 1,500 | 2.9; 1.5 | 6.0; 2.7 | 142; 17 |
| Three | The same | 0.90; 0.65 | 1.5; 1.0 | 25; 19 |
| Three, no filters, swamped | The same | 2.5; 0.7 | 1.1; 1.3 | 110; 190 |

We did not trace the 142. Our guess is that takings had been starved.

## Writes

Side by side, summed over the nodes. Output is all bytes given to files and sockets. Commits were measured at 3,000 a second, with tiny repos.

| | Index | Keyed | More |
|---|---|---|---|
| A commit's CPU on three nodes, µs | 678; 653; 725 | 746; 726; 813 | 11% |
| On twelve | 1,573; 1,465; 1,686 | 1,777; 1,673; 1,915 | 14% |
| Its output on three, KB | 9.9; 9.9; 9.8 | 10.7; 10.7; 10.7 | 9% |
| On twelve | 13.4; 13.4; 13.3 | 14.3; 14.2; 14.3 | 7% |
| A loaded record's CPU on three, µs | 24.5; 22.4; 27.2; 30.2; 25.0 | 29.9; 26.8; 32.6; 34.8; 26.8 | 17% |
| On twelve | 39.2; 36.9 | 40.0; 39.4 | 4% |
| Its bytes to the disks on three | 582; 587; 614; 568; 591 | 786; 716; 842; 785; 704 | 30% |
| On twelve | 709; 705 | 849; 803 | 17% |

## How far reads trail

As a rule about one answer in a thousand lacked an edit that the feed had shown. The ages are of those alone, since that showing.

| ms | p50 | p99 | Most |
|---|---|---|---|
| Ten runs that had cores enough | 20 to 27 | 65 to 120 | 111 to 211 |
| Three that had not | 25 to 125 | 188 to 937 | 372 to 1,067 |
| Kills, on three nodes and on twelve | 22; 22 | 140; 142 | 217; 180 |
| Kills and a pause of 3 s, on twelve | 37 | 945 | 1,322 |

Those last three runs killed a node in the load, one or two under traffic, and then all. All 1.2 to 1.3M counts ended exact each time. With the dropping of repeats taken out, they did not.
One stuck owner holds up all of a node's deliveries. How far a load trails was not measured.

One swamped run failed: a count of 0 for 1, in the first second of reads. The judge then excused no edit from before the first question, and that is the likely cause. It does now, and that run's sample of final counts was right.

## What shipping would take

It would be an app's choice for some of its counters, fixed for a version. It gives up reads that show every saved write, a count that agrees with its list, and counts that never go back between replicas.

| | Needs |
|---|---|
| Hiding | Nothing new in sums, and a withdrawal is deltas. But an order must not be called done until they are delivered. |
| Erasure | It must wait for the outbox to drain, and wipe it and the log. Then every owner must merge, since keys can name the account: up to 64 shards in place of one. |
| Backups | Each shard is copied at its own moment, so a restore would lose deltas or count them twice. Either outboxes are kept through a backup and owners wait at a cut, or a restore builds the counters anew. |
| Recovery | A sender that goes back reuses its numbers, and its lost deltas stay counted. An owner that goes back loses deltas that their senders have deleted. Without shares by sender, which are today's design, both mean building the app anew in all shards. |
| Versions | Deltas must name the app and version, not a shard's ID. A version is complete only once all outboxes have drained. A dropped one's deltas must be refused. |
| Also | A bound on the outbox that holds loads back, a round for each owner, a mark on answers that trail too far, checks of parcels, a cluster version, and all of it in the random tests. |

## Do twelve nodes serve twice what three do, with the index?

In memory, yes: 224,000 hot posts a second against 51,000 and 149,000 against 23,000; cold, 169,000 against 57,000 and 112,000 against 20,000. Against the most that three ever answered, 74,000 and 69,000, the better run is still 3.0 and 2.4 times.
The round in which the cores waited 652 s did not show it. At depth it is not shown either: without filters twelve nodes read 184 pages for a request, and three 110.

## Wrong guesses

- **That reads pick their replicas badly.** A simulation had a node ask 3.8 others where 3 would do, and the busiest asked twice as often as need be. It had shuffled the founders, which are sorted by ID. Real clusters of twelve asked exactly three, with zones and without.
  [keyed-counters-cover.patch](keyed-counters-cover.patch) prefers the node's zone and otherwise goes round the shards. By simulation it helps a cluster that has grown to twelve (3.5 to 3.0 with zones), and one of 24 in zones (7.9 to 7, and the busiest from 13 callers to 7).
  In one of four real runs it had some nodes ask four, which we did not explain. So it is not on main.
- **That a quarter of the lookups would mean four times the counts.** Filters already spare the index most of them, and lookups were a tenth of a cold count's profile. Messages, HTTP and commits are most of the rest.
- **That keys were the whole gain.** By CPU, doing without the barrier gave the index about two thirds of it, in one run. A `Sum` that may be a second old would need none of the table above, and is the cheaper thing to try for hot counts.
