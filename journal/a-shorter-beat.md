# A shorter beat

**Problem.** [The beat](one-beat.md) of 40 ms and entries of 20 ms made a floor of 75 ms at p99, of the 100 that the goal allows.

**Method.** Three nodes of 8 cores, 64 shards, 15,000 commits/s on 100,000 repos, one `heads` consumer, no backfill. The settings took turns of 6 s inside one run, twice each, so all met the same store.
Times are the means of `stage_seconds` in ms. `feed` includes the entry, Raft and the apply. Flushes and merges move one window's CPU by up to a fifth.

| Beat / ahead / entries | read | dispatch | verify | queue | feed | Whole | µs of CPU a commit |
|---|---|---|---|---|---|---|---|
| 40 / 10 / 20, as it was | 20.2 | 5.1 | 2.2 | 3.2 | 19.1 | 50 | 462, 556 |
| **20 / 7 / 10** | 10.8 | 3.0 | 1.2 | 1.4 | 12.2 | **29** | 552, 568 |
| 10 / 5 / 10 | 6.1 | 1.7 | 0.6 | 0.6 | 11.6 | 21 | 591, 719 |
| 10 / 4 / 5 | 6.1 | 1.6 | 0.6 | 0.6 | 8.8 | 18 | 694, 666 |
| None / 10 | 2.3 | 0.6 | 0.3 | 0.1 | 14.3 | 18 | 679, 640 |

Halving the beat also halves the work that arrives at once, so dispatch and queue fall with it. By the table the beat alone gains about 14 ms, and the entries about 7. Together they cost a tenth more CPU.
The next 8 ms would cost a sixth more again. Raft takes 5 ms in every row, with its three pauses of 1 ms, and a follower's apply and the feed's own work take 2 to 4. So neither was changed.

**Beside a load,** in `burst/wide` cut to 43 s, one run each, on a machine with a slow disk:

| | p50 | p99 in the worst 10 s | Records/s | `raft`: mean, p99 | `apply`: mean, p99 |
|---|---|---|---|---|---|
| 886c3343 | 58 ms | 286 ms | 598,000 | | |
| Pool and scheduler, 40 / 10 / 20 | 56 | 284 | 548,000 | 19, under 100 | 4, under 100 |
| 20 / 7 / 10 | 51 | 263 | 541,000 | 29, under 250 | 8, under 250 |
| 10 / 5 / 10 | 36 | 243 | 496,000 | 24, under 250 | 5, under 100 |

There the disk sets the tail, and no beat matters much. Every stage that only needs a core was under 25 ms at p99.

**Chosen:** 20 / 7, with entries every 10 ms only for live commits. In the trial a load's entries doubled too, for no gain. Nodes above 1,000 commits/s a core stretch their entries as before.

**The tail's barrier.** Once a second each shard's tail passed a read barrier before it looked, so that one read in 25 waited for a round of Raft. The barrier now runs beside the reads. This came from reading, and is in every row but 886c3343's; it was not timed alone.

**Not built:** closing entries when the pool runs dry. By arithmetic it saves 3 ms, and nodes would no longer share their syncs.

## Against the release

The whole `burst/wide`, alternating on 32 cores, with one simulator and seeds 64201 to 64203. The new build, 1198b0c4, also has the pool, the scheduler and the index.

| | 886c3343 | 1198b0c4 | Target |
|---|---|---|---|
| p99 in the worst 10 s | 0.56, 0.68, 0.56 s | 0.17, 0.11, 0.12 s | A third: met. 0.1 s: missed. |
| The same while a node is killed | 0.39, 0.82, 0.28 s | 0.23, 0.36, 0.37 s | Half: missed |
| Median | 86, 96, 100 ms | 34, 35, 34 ms | |
| Greatest, with no fault | 0.79, 1.10, 0.77 s | 0.23, 0.19, 0.19 s | |
| Records loaded a second meanwhile, in thousands | 491, 498, 529 | 394, 377, 380 | No slower: **missed by a quarter** |
| Commits timed | 59, 61, 65% | 49, 48, 48% | 75%: all fail on it |
| The simulator's lateness, p99 | 20, 14, 13 ms | 18, 11, 12 ms | 20 ms: met |

Some of the gain in lag is bought with the slower load. Its cause was not isolated; the scheduler's limits on a busy disk are the suspect.
The new build's last run was cut by our deadline of 4 minutes, after its traffic, so its final checks did not run. The other five broke no other promise.

The new build's means in ms: read 10, dispatch 3, verify 0.6, queue 1.4, apps 0.2, entry 4, Raft 12, apply 0.4, and feed 25, which includes the last three.
Applies no longer stall: their p99 is under 10 ms. Raft's is 25 to 50, and the feed's 50 to 250, so the log's sync and the consumer's node are next.
