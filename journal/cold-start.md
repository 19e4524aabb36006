# A start that does not wait for all repos

**Problem.** With 10M repos, one node took 10.4 s to be ready after a cold restart in a burst. Commits were up to 50 s late, and it gave no identity in its fifth second.
That machine gave no profile. So I loaded 10M repos again, kept the directory, and restarted a node of 8 cores on it again and again: 4,000 commits a second,
5 s down, an empty page cache, and eight clients that ask for 1,000 identities at a time. Other work shared those cores.

## Where the time went

I expected the disk, the log's replay, or the new leaders' scans. The stages ran one after another:

| Stage | Three starts | Grows with |
|---|---|---|
| Opening the store | 0.04 to 0.08 s | Files |
| Reading the identities, for at most 4 s | 2.0 to 2.2 s, and 1 µs of CPU for each | **All repos** |
| Opening the Raft log and joining | 1.3 to 1.4 s | One segment |
| Replay and checks | 0.6 to 0.9 s | Up to 15 s of writes |
| Then, beside the catch-up: reading every state once, to warm the page cache | 8% of the CPU | **All repos** |

So no request was answered before the fifth second, and a slower machine misses it altogether. **The 10.4 and 50 s did not come back,** at about a quarter of that run's traffic.
That node was 23 s behind before it was killed, on a host that starved it. The likely story is the full 4 s, a replay four times as long, and no spare core to catch up with. That is inferred.

## Options

| Build | Ready after | Thousands of identities in seconds 3, 4 and 5 | Greatest lag |
|---|---|---|---|
| As it was | 4.3, 4.4 and 4.1 s | 0, 0, 611; 0, 0, 418; 0, 0, 440 | 12, 14 and 17 s |
| No wait for the identities | 1.3 s | 7, 16, **25** | 10 s |
| Nor any reading of states | 1.1 s | 14, 13, **20** | 10 s |
| **The same, and large requests wait for the load** | 2.1 and 3.2 s | 675, 1,229, 693; 0, 599, 1,191 | 12 and 13 s |
| That with 64 scans at once, not 8 | 3.8 and 2.4 s | 0, 116, 698; 507, 1,105, 931 | 14 and 13 s |

With no wait, each missing identity was a read of the store, at over 100 µs. Hundreds of goroutines made those, and the load took 6.5 to 7.5 s and not 2.
So a shard's cache now admits 32 such reads a second until it is loaded. A few lookups pass at once. A large request waits, and narrows the stream's turns meanwhile, as its answers would have.
A node that nobody asks waits for nothing.

The runs without a wait were on a quieter machine, which I take for the reason that they were ready sooner. In the kept build's runs the load had ended by the time that the node was ready.

Reading the states ahead made no difference that I could see, and is gone. This disk gives 3.5 GB/s. On one that gives few reads a second, the first commit of each active repo now pays for one.

| Not built | Why |
|---|---|
| The cache saved in a file | It would load at the disk's speed. But the file needs a record of later writes, and its own rules for snapshots, restores and erasure. |
| Answering every miss from the store | 200,000 a second would take 20 cores while the block cache is cold (arithmetic). |

**What is left.** The load still takes 1 µs of CPU for each identity that a node holds. Three nodes of 8 cores with 40M each need 5 s or more for it (arithmetic), and so would miss the fifth second, though not for commits or small requests.

## At full size

**Problem.** A full node has 40M identities, and by the model 25,000 tables. One that the fifth release has loaded also has 270,000 blob files. No run had that.
`cold-restart/full` and `cold-restart/upgraded` now pad three real nodes with them. The identities are real rows, mixed with the simulator's. The files are tiny, so they cost what opening them costs, and no more.

**Floor.** The identities are 3.0 GB on the disk, and Pebble gives a row in 0.3 µs. A node that reads them all needs 12 core-seconds, and 3 s of a disk that gives 1 GB/s, while the commits of its downtime want the same cores.

| Change | Alone, on busy cores |
|---|---|
| The store is opened once. Pebble looks for every table before it deletes any, so the read-only trial was needed only to list lost blob files. Only a store that has lost one is now opened again. | 294,000 files: 3.0 to 3.4 s, from 4.8 to 5.3 |
| New packs lie in [few large files](written-once.md) | No blob files to open |
| A replica that has not read its identities passes lookups on, first to the leader. Each node reads the shards that it leads on up to half of its cores, and the rest in idle time. | A third of the work comes before the first answer, on three nodes (arithmetic) |
| **Not kept:** a linear-probing table in place of Go's map | 29 core-seconds for 40M, against 28 |

**Wrong guess:** that the map was half of the load, as the profile said. Its time was the first touch of fresh memory, which any table pays.

The scenarios' clock used to start before the page cache was dropped. With 25,000 files that took 10 s, so it now starts with the node.

### `cold-restart/full` on 32 cores

**It has still never passed.** Seeds 611 and 612 ran in turn. The third pair and `upgraded` did not fit the time. The last column had a busy host, whose cores waited 365 s; the others waited 5 to 38.

| | 5e36f770 | 5e36f770 | After the changes above | The same |
|---|---|---|---|---|
| `first_commit_s`, at most 5 | 3.1 | 3.0 | 3.4 | **6.0** |
| `ready_s`, at most 10 | **16.3** | **15.4** | 7.0 | **11.3** |
| `identity_lookups_per_s`, at least 200,000 | **0** | **0** | **0** | **0** |
| `fault_lag_p99_s`; `fault_lag_max_s` | 18.0; 23.3 | 21.4; 22.8 | 19.4; 19.6 | 30.6; 30.7 |
| `lag_max_s` | 3.1 | 3.1 | 0.10 | 0.40 |
| `needless_lookups`; `needless_fetches` | **3**; 0 | **2**; 0 | 0; 0 | 0; 0 |
| Padding, and the start after it, s | 91 | 87 | 157 | 175 |

Both runs of the later build were cut by a deadline of 280 s, which was too short for their slower padding. That slowness was not traced.
So they lack the final checks, and the directory's outage, in or after which the older build had its needless lookups and its 3.1 s. Those two rows show no gain.
Readiness is sooner. But the slowest node still answers no batch of identities in the sixth second. The lags include about 14 s from the kill to the start.
A tiny padded run of the later build, on busy cores, had 93 needless lookups.

## Why the sixth second had no answer

**Method.** A model at a tenth of the size: 4M identities, 2,500 tables and a tenth of the traffic, with three nodes and the simulator on three cores.
Each node wrote a CPU profile and its goroutines every two seconds from its start, and logged each stage. I expected read barriers or the scheduler. It was neither.

| What it showed | Cause | Change |
|---|---|---|
| The nodes led 6, 14 and 44 shards, and 10, 47 and 7 in another start. One node so had two thirds of the catching up, and of the identities that must be read before any batch is answered. | Each group campaigned as soon as its node was up, in vain, and backed off for up to 3 s. The last node to start had no back-off, and won. | A restarted group has a favourite, as a new one has, and nobody campaigns before a quorum is in reach. 22, 21 and 21 in every start since. |
| Reading identities took 64% of the first two seconds, and finished no shard in them. | All 64 shards were read in turns, with twice as many busy goroutines as cores, and the led ones got ahead only after the elections. | Three quarters of the cores read whole shards: the led ones, then those of which the node is the favourite, then the rest in idle time. |
| Eight waiting batches were over 250 calls in flight on each node, and up to 13% of the CPU, before any shard had a leader. | Each shard of a call drew its own replica for the next try, so a call fell apart into one message for each shard, every 50 ms. | The shards of a call draw together. This holds for every call to many shards. |
| With 25,000 tables, Pebble's `Metrics` took 8 to 20% of the CPU for all 16 s that I profiled, under the lock that every snapshot needs. | It caches its sums only once it has read every table's statistics. Four callers poll it. | Until then its result is reused for half a second. |

Three more changes came from reading the code, and have no figure of their own:

- One write to an identity made the rest of a load drop a 256th of its rows, so a slow load beside a backfill kept almost nothing. A load now begins a new scan after a write.
- A follower that had not read its identities still took two batches a second for each shard, and each waited for its barrier and its disk. Now only the leader takes those.
- A peer's batch took a goroutine and a snapshot for each shard. It now takes neither for what is in memory, and barriers are renewed before they run out.

| The model, one run each | Before | After the first three changes and those three |
|---|---|---|
| Each shard has a leader after, s | 5.5 | 2.5 |
| The led shards' identities are read after, s | 14.4 | 6.0 |
| `first_commit_s`; `ready_s` | 5.6; 11.0 | 2.4; 6.6 |
| `fault_lag_max_s` | 33.0 | 18.7 |
| `identity_lookups_per_s` | 0 | 1,667 |

The machine was busier in the first run, and I did not measure the changes apart. With 1M identities and 25,000 tables the slowest node answered 19,000 a second, on its share of three cores.

**Not kept.** A load of 5M identities on one core, in three alternating runs:

| Index | CPU for an identity, ns |
|---|---|
| Go's map | 709, 681, 647 |
| One array with linear probing | 538, 493, 542 |
| The same, with it and the slots in huge pages | 491, 554, 504 |

Huge pages spared 40% of the faults and no time. Part of the array's gain is the padding's doing: it leaves the count of repos low, so the map grows by steps, as a real node's does not.

**The favourites were taken out again** (`favourites.patch`). When the favourite cannot win, as after a clean stop that has handed the leads on, its group waits 0.8 s longer.
`TestAGapIsFilledFromAnotherRelay` then made one needless fetch in 10 of 90 runs, and in none of 90 before the patch or 120 after the revert.
That repo had all its commits in its inbox when the fetch began. We guess that they waited for something that the late shard provides; that race is not traced.
The table above has the favourites. A better version would end the others' wait as soon as the favourite is refused.

**Still open.**

- The changed build has not run at full size, and no restart has been timed with the reuse of `Metrics`. `upgraded` has still not run.
- Padding ran on the simulator's 8 cores while the nodes' 24 were idle, and now runs on each node's own. That does not explain why it had doubled, since its code hardly differs between the two builds. The figure includes the wait for even leads, which is my guess.
- The 93 needless lookups did not come back in four padded runs. A padded run restarts before the relay's first frame, so that frame counts as a gap and outdates every key, which would explain them (inferred).
  A first load on starved cores, whose leads kept moving, had 33 in 7,238 lookups, before any restart.
- Dropping 25,000 files from the page cache adds about 5 s to the 10 s for which the nodes are down, and so to the lag and the backlog.
