# What stalls a commit, and what starves a Tap client

**Problem.** Two figures were worse than the third release's. `burst/wide` had a p99 of 0.39 s against 0.13, in one run each, and two Tap runs of six passed 5 s of lag.
All runs here are on a virtual machine of 32 cores. *Waited* is how long its cores waited for their host, in all.

## The burst

A trial build logged each sync, rotation and trim of the Raft log, and each applied batch, that took over 20 ms. These runs have one seed, and were cut off after their traffic.

| Build | p99, s | From the relay on | Node killed | Timed | Records/s | Waited, s |
|---|---|---|---|---|---|---|
| Before | 0.54 | 0.54 | 0.48 | 70% | 610,000 | 1 |
| Files deleted beside the log's writer, and two syncs fewer for a new segment (kept) | 0.43 | 0.43 | 0.39 | 74% | 675,000 | 1 |
| That, with its files in memory | 0.16 | 0.11 | 0.62 | 70% | 614,000 | 383 |
| That on disk, with segments of 128 MB, write-backs of 512 KB and paced deletions | 0.22 | 0.16 | 0.41 | 63% | 552,000 | 418 |
| That on disk, with a beat of 20 ms | 0.38 | 0.18 | 0.71 | 63% | 515,000 | 461 |

The host was busy in the last three, so they decide nothing. The first two differ by no more than later runs of one build did, and the two changes were not timed apart.
In virtual time, with 30 ms for a deletion, one large trim held writes for 5.2 s before and for none after.

**Wrong guesses.** We suspected the beat, which adds only about 20 ms to the median. Then we suspected the log's chores, but they came to 2.7 s on three nodes, and plain slow syncs to 11 s.

**Applying stalls too, for up to 0.7 s.** By Pebble's source, no batch becomes visible while an earlier ingestion writes the manifest. That takes two syncs, and more if the manifest is written anew or another edit is ahead.
Every merge of layers ends in an ingestion. In the whole runs below, 360 to 1,280 installs of a merge took over 80 ms, and the longest 0.84 to 0.96 s. The log's longest sync took 0.19 to 0.34 s.
We did not match the stalls to the installs one by one. Holding installs back while commits are late was written and never timed, so it was left out. Installing many merges at once is untried.

In turn with the release, on seeds 8401 to 8403. Its runs were cut off after their traffic. The others were judged whole, and failed only on the share timed. They had the five turns described below.

| | 137e834 | Now |
|---|---|---|
| p99, s | 0.43; 0.20; 0.19 | 0.69; 0.41; 0.91 |
| From the relay on | 0.43; 0.20; 0.19 | 0.35; 0.41; 0.48 |
| The simulator's lateness | 0.10; 0.02; 0.02 | 0.63; 0.02; 0.87 |
| Node killed | 0.26; 0.32; 0.22 | 0.34; 0.33; 0.50 |
| Timed, % | 53; 58; 59 | 69; 72; 71 |
| Records/s, thousands | 394; 457; 471 | 605; 637; 598 |

The two worst windows were in the first seconds, while the simulator served over 1.2M records a second. The rest of the regression is not fixed.

## The Tap client

At 56,000 commits/s, three runs had a p99 of 0.27, 6.2 and 5.3 s. In all three the node applied 48,000 to 58,000 commits each second, with no repair, reconnect or host's stream.
That ended our guess that hosts' own streams were doubling the work. The lag came after the log.

It fits [the old overload](overload.md): a repo's next event waits for an ack, and acks are read late when no core is idle. Seven turns of eight were chosen for single checks, before they ran in batches.
Checks are under 60% of a commit. These are p99s in seconds, with 8 s at each rate and two variants side by side. A run ends at its first rate over 5 s.

| Turns | 52,000 | 58,000 | 64,000 |
|---|---|---|---|
| 7 | Over 5; 2.6; over 5; 3.0 | Over 5, twice | |
| 7, with runs of 2 frames | 3.0; 1.2 | Over 5; 3.8 | Over 5 |
| 6 | 0.73; 0.54; 0.40 | Over 5; 3.4; 3.9 | 4.8; over 5 |
| 5 | 1.8; 0.31; 1.7 | 3.0; 2.4; 2.5 | 2.8; 2.9; 3.6 |

A commit took 140 to 185 µs, so eight cores are full near 50,000, and higher rates hold only briefly. Without libsecp256k1, five turns cost about a tenth of the highest rate, by arithmetic.
Five turns were kept. They were not timed against the third release.

## The ClickHouse sink

Each row is staged and then published, and a worker did one after the other. It now stages a large batch while the last is published. Both builds ran side by side, on 8 cores each.

| Records/s, thousands | Before | After | Bare inserts |
|---|---|---|---|
| Repos of real sizes | 147; 128; 127 | 199; 177; 166 | 305; 295; 278 |
| 20,000 tiny repos | 67; 66; 67 | 86; 82; 81 | 284; 293; 260 |
| One repo of 2M records, which is one batch | 124; 158; 140 | 128; 147; 140 | 382; 346; 295 |
| Real sizes, eight workers | 437; 391; 376 | 438; 390; 380 | 986; 1,012; 896 |

With eight workers nothing is left to overlap. Reaching 80% there would need each row to be inserted once.

## Not explained

The feed's history (2.4 to 2.7M records/s) and the export (1.5 to 1.7M) are below [the second release's figures](earlier-figures.md), of 3.5 to 3.7M and 2.0 to 2.5M.
The simulator's records have grown by a quarter, packs are now in columns, and three other benchmarks shared the machine. No older build ran beside them, so a regression is not ruled out.
In a profile of the history, reading columns was about a sixth of the node's time.

## The last runs, on a busy host

These had seven turns. `burst` was cut off after its traffic, so it has no verdict. The other rows share one mirror of 2.4 GB, except the sink's.

| | First | Second | Third |
|---|---|---|---|
| `burst`: p99; node killed, s | 0.14; 0.18 | 0.79; 1.64 | 0.32; 0.33 |
| Waited, s | 34 | 1,256 | 620 |
| Backup; restore, s | 6.7; 15.3 | The script started no node in its 50 s | 4.4; 10.2 |
| Of that restore, loading the first copies | 6.4 | | 4.8 |
| Rebuild, s | 8.9 | 8.7 | 5.8 |
| PostgreSQL with eight workers, records/s | Out of time | 159,000 | 182,000 |
| Waited, s | 653 | 80 | 36 |

The restore is slower than the 7.3 to 8.4 s [measured earlier](backups-in-a-bucket.md). No older build ran beside it. Over half of its time lies outside loading, so look next at founding the cluster and adding the other copies.
