# The final check at full load

An independent, model-run check by someone who wrote none of the code. It changed no code, test or limit, and repeated no run to get a pass.
**It found no lost write and no wrong record or count. The record at 15,000 commits/s still fails on lag, and Tap's channel lapsed in it.**

The machine had 32 AMD EPYC cores. Each row is one run, with seed 1, or 7107 in the drill.
**All but the last ran 33d1463d, which is not quite what ships:** it has the [favourites of a restart](../cold-start.md), which 4b46b39f took out again.

| Run | Cores | Verdict |
|---|---|---|
| `serve/batches` | 32. Other tests shared two of node 0's for the first minute or two. | Passed. It has no limits of speed, and `ScanEach` is slow. |
| The drill's `faults` | 32 | **Failed:** lag in seven steps, and Tap's lapse |
| `upgrade`, from 886c3343 | 32 | Passed |
| `overload` | 14. The next row and the drill's judge ran on others until the overload had ended. | **Failed** its three limits of throughput |
| `Best` and `Count` against 886c3343 | 3 | Counts pass. **`Best` missed the twentieth in one round of three.** |
| `cold-restart/full` | 32 | **Failed:** no identities in the sixth second |
| `serve` | 32 | **Failed** two limits of latency |
| `cold-restart/full`, on the final program | 32, perhaps beside other tests | **Failed** in the same way |

Not run: `zones`, for lack of time, and the drill's `procedures` and `gray`.

## The record at 15,000 commits/s

It had 8,173,574 commits in 545 s, beside a load of 60,000 repos. The judge checked 24 million changes, 1.27 million final counts, and over 200,000 reads under load.
Every client matched the network 103 s after the traffic. Through the faults the machine was 20% idle on average, and its host withheld 5%. The network ran at most 0.45 s late.

Bold marks what is over the 5 s. The slowest consumer's time is counted from when the first client had the change.

| Step | p50, s | p99 | Longest | Late commits | Slowest consumer | The node that was behind |
|---|---|---|---|---|---|---|
| One node | 0.05 | 0.14 | 1.1 | 0 | 0.4 | |
| Growth to five | 0.08 | 12.7 | **18.3** | 89,855 | 3.8 | 2, the first |
| Healthy | 0.05 | 0.12 | 0.7 | 0 | 0.6 | |
| Power loss on one | 0.09 | 0.79 | 2.3 | 0 | 1.6 | |
| Kill | 0.17 | 6.7 | **17.1** | 59,967 | **5.7** | 4 |
| Pause | 0.15 | 3.8 | **6.5** | 82 | 4.9 | 4, still |
| Cut off; mute; deaf | 0.08 to 0.11 | 2.0; 1.1; 0.8 | 3.2; 3.0; 2.9 | 0 | 4.1; 3.9; 3.9 | |
| Split, with no promise | 0.10 | 1.6 | 9.3 | | 9.2 | |
| Slow disk | 0.08 | 0.54 | 4.0 | 0 | 1.6 | |
| Full disk | 0.11 | 8.1 | **14.7** | 24,244 | **5.2** | 3, once its disk was freed |
| Old disk | 0.26 | 9.4 | **20.4** | 87,652 | **10.6** | 3, still |
| Wiped disk | 1.24 | 16.6 | **27.1** | 194,866 | **13.0** | 3, still |
| Cloned disk | 0.17 | 11.4 | **19.0** | 173,170 | **11.0** | 3, still |
| Power loss on all, with no promise | 0.40 | 18.0 | 31.7 | | 20.6 | |
| From 68 s after their start | 0.13 | 0.75 | 1.1 | 0 | **5.2** | |

| Flag | Count | Traced to |
|---|---|---|
| A late commit | 629,836, or 7.8% | Three spells of one node each, below |
| A consumer far behind the first | 878,329 | Mostly the `full` one, in and after those spells. Not traced further. |
| An account shown again late | 57 | The twelve examples are in the growth, the wipe and the clone, and 6 to 9 s late. |
| An answer older than one already seen | 1 | **Lag, not a stale read.** A search at 366.8 s lacked a post. Its account was suspended from 348.9 to 358.9 s, and the mirror hid it from about 355 s until 368.3. No client had seen it return. |
| The channel refused with no restore | 1 | The lapse, below |
| Tap's id "is not above those from before the restore" | 1,059,169; the twelve examples all say this | The judge applies its rule for restores to the drop after the lapse. The manual says to forget ids at a drop. |

### One node stays behind while others have room

The nodes' status shows three spells, each on one node. The others held no event for over 4 s in the samples that we read.

- **The growth, from 36 to 56 s.** Node 2 went from 62 leads to 30 in 20 s, and held events for up to 11 s. Two of the new nodes then had 0 and 3 leads.
- **The kill, from 117 to 140 s.** Node 4 had 26 leads, and used 5.3 of its 8 cores. The killed node was back at 120 s, and still led nothing at 130.
- **From 292 to about 425 s.** Node 3's disk was freed, and it had 16 leads within 3 s. It fell behind at once, and never had fewer. It used 5.4 of its 8 cores on average.
  Its leads rose to 21 and then 27 as others failed, while the rebuilt nodes had 0 to 3 for long stretches.

The whole run logged two moves for relief, both from node 4. **Why node 3 got none is not traced.** From reading, there are three suspects:

- A node's backlog is the wait in *half* of the shards that it leads, so a minority of late shards does not count.
- The two far nodes take no optional lead, and neither does a node that is being rebuilt.
- In the second and third spells, the late node ran Tap's hub, which was repeating minutes of events. But node 0 ran it from 202 to 292 s, and kept up.

### Tap's channel lapsed, with a client that acked every event

In its slowest shard the saved position never passed the 22nd second. The drill's disks are small, so the log keeps only its least ten minutes.
At 623 s `/channel` answered 410, and the node logged the cure. The recorder dropped the consumer, and its client was exact 25 s later. So nothing was lost silently, but **an app would have had to empty its tables.**

The hub moved ten times, and each move holds all repeats anew for 63 s ([the known cost](../tap-hold.md#costs)). That is not the whole cause: the hub stayed put for 90, 170 and 112 s, and the position did not move then either.
Our guess is the erasures, which come every few seconds and make the hub read again, or the client's leaving every 20 s. Neither was tested.

The recorder discards the channel's events at a drop, so **Tap's first ten minutes were not judged,** and the [expected flags on repeats](../one-recorder.md) could not show.

## The upgrade

Three nodes of 886c3343 took 15,000 commits/s beside a load and four readers. All 14,765 answers were right, and 97% of the commits were timed.
238 reads failed, but none at a healthy node in any measured step.

| Longest lag, s; the limit is 2 | Canary | Its rollback | First and second node | A kill among mixed programs | The third, the raise and 8 s after it |
|---|---|---|---|---|---|
| | 0.15 | 0.10 | 0.12, 0.25 | 1.04 | 1.51 |

The steps took only 30 s, so only about 2,100 of the 7,000 repos were loaded at the raise. In the 8 s after it the nodes used 21 of their 24 cores.

## Overload

The best rate of three nodes of two cores was 19,288 commits/s. Every answer was exact, and no repo needed a repair.

| | Worst 5 s, commits/s | Share of the best; 0.9 is wanted | Cores of six | Caught up after |
|---|---|---|---|---|
| Offered 150% | 14,016 | **0.73** | 4.2, with the ramp | |
| After that | 11,758 | **0.61** | 5.2 | 61 s |
| After a stop of 30 s | 10,021 | **0.52** | 4.9 | 106 s |

The host withheld under 1%, and the simulator was on time, so **these misses are the mirror's.** Under the overload the rate moved between 14,000 and 19,000, which is not traced.
After the stop it was 12,000 to 18,000 for 40 s, and then for a minute just above the 9,650 that were offered. That looks like one node or a few shards catching up alone. Six leads had moved for relief before the stop, and none moved after it.

## Ranking and counting

The method is that of [count-and-rank.md](../count-and-rank.md): 886c3343's better of two against the median of 11, in three rounds. The index had 4 runs, and the answers agreed.

| ms | 886c3343 | Now | Times; 20 are wanted |
|---|---|---|---|
| The best 25 of 200,132 hits | 5,509, 3,475, 4,713 | 225, 201, 194 | 24.5, **17.3**, 24.3 |
| Their count | 4,120, 2,843, 2,899 | 44, 48, 50 | 93, 59, 58 |
| A month's active accounts | 1,930, 1,157, 1,053 | 24, 24, 16 | 79, 49, 65 |

The miss is the round in which 886c3343 was quickest.

## Reads

In `serve/batches` the data was 5.3 times the memory, beside 3,000 commits/s. Lag had a p99 of 1.6 s just after the restart, and under 0.08 s in the steps below.

| Items a second | With a p99 of 50 ms | The most at any |
|---|---|---|
| `Repos`, 50 a call | 190,300 | 296,750 |
| `Handles`, 50, with no lookup | 320,000 | 329,700 |
| `GetRecords`, 50 | 33,650 | 40,000 |
| `RecordLists`, 50 | 23,800 | 37,050 |
| `ScanEach`, 25 | **0** | 1,250, the most that was tried |

`ScanEach` had a median of 31 to 48 ms at only 13 to 50 calls a second, with next to no reads from the disk. So it is slow for one call, and its capacity is unknown. That is not traced.

In `serve` the host withheld 6% of the CPU. The reads began 7 s after the load.

| Read | Result | Limit |
|---|---|---|
| `getRecord`, 50,000 a second | All answered, with a p99 of **34 ms** | 20 ms |
| Counts of 100,000 posts a second | All answered, with a p99 of **30 ms** | 20 ms |
| Of 200,000 | 5.3% refused, a p99 of 201 ms, and commits' p99 lag 0.12 s | 0.25 s of lag |
| A flood of 20,000 searches a second | 2,274 answered, the rest refused, and commits' p99 lag 0.16 s | 0.25 s of lag |

So the flood no longer delays commits by 3.2 s. The first three rows are worse than the earlier run's 23, 13 and 21 ms. One run cannot say whether the code or the machine did that.

## The cold restart

These are the first runs of the later builds to reach their final checks. The lag includes 15 s from the kill to the start.

| | 33d1463d | The final program | Limit |
|---|---|---|---|
| `first_commit_s` | 3.0 | 2.6 | 5 |
| `ready_s` | 7.5 | 9.2 | 10 |
| `identity_lookups_per_s` | **0** | **0** | 200,000 |
| `fault_lag_max_s`; `lag_max_s` | 18.9; 0.10 | 23.3; 0.12 | None; 5 |
| Needless lookups and fetches | 0 | 0 | 0 |
| Padding, and the start after it, s | 161 | 161 | |

The lookups are counted at the slowest node from 4.8 to 6 s after the start. In the first run the nodes began to serve at 2.6 s, and the disk was still being read at 200 to 600 MB/s 20 s later.
The scenario does not record when the first batch is answered.
