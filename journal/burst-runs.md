# The burst, the rebuild, the export and the sink, run by run

The store, the feed and failover were rewritten after the first release, so its lag figures no longer described the product.
These runs replace them. They used one virtual machine at a time, with 32 AMD EPYC cores and nothing else on it, but with neighbours on its host.
*Waited* is the time, summed over the cores, that the machine waited for its host in that round.

## Lag

Times are in seconds. The two builds alternated on seeds 5201 to 5203, each with its own simulator. Seeds 5101 and 5102 ran on a slightly earlier build.
The build of the other `burst` runs ends at "docs, journal: record the first load's runs, and the cost of a small repo". That of the other `burst/wide`
runs, the export and the sink ends at "engine, shard: let no page of a change log queue behind queries".

| Scenario | Seed | Median | p99 | Greatest | Simulator late | p99, node killed | Records/s | Timed | CPU a record, stream included | Peak MB | Slowest repair | Waited |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `burst` | 5101 | | 0.53 | 0.78 | 0.58 | 0.25 | 390,000 | 97% | | | | |
| `burst` | 5201 | 0.029 | 0.48 | 0.65 | 0.42 | 0.23 | 397,000 | 97% | 26.9 µs | 1,298 | 1.3 | 7 |
| `burst` | 5202 | 0.028 | 0.35 | 0.57 | 0.35 | 0.25 | 420,000 | 98% | 24.5 µs | 1,296 | 1.1 | 2 |
| `burst` | 5203 | 0.040 | 0.45 | 0.71 | 0.27 | 0.25 | 368,000 | 96% | 37.1 µs | 1,351 | 2.5 | 110 |
| `burst`, first release | 5202 | 0.036 | 0.098 | 0.18 | 0.055 | 1.32 | 293,000 | 93% | 61.9 µs | 1,425 | 1.3 | 4 |
| `burst/wide` | 5102 | | 0.32 | 0.59 | 0.21 | 0.47 | 716,000 | 80% | 22.7 µs | | | |
| `burst/wide` | 5301 | 0.089 | 0.45 | 0.61 | 0.45 | 0.64 | 626,000 | **72%** | 25.1 µs | 1,588 | 1.1 | 106 |
| `burst/wide` | 5302 | 0.096 | 0.38 | 0.51 | 0.31 | 0.85 | 744,000 | 79% | 22.1 µs | 1,812 | 1.4 | 53 |

- The first release's runs on seeds 5201 and 5203 were stopped after 190 s and gave no figures. The limit was too tight: its finished run took 168 s, and
  those two waited 219 and 170 s. So there is one pair, and not three.
- `burst/wide` on seed 5301 failed, on its limit of 75% timed and on nothing else. It had the slowest backfill, which leaves more repos unloaded when
  their commits come. The limit was left as it is. Every other finished run passed.
- **The p99 with no fault rose 3.6 times in the one pair, while the median fell.** The worst windows began 21 to 42 s into the traffic.
  The simulator was late by a similar amount, and that counts as lag, so these runs cannot say how much of the rise is the nodes'.
- We suspected the simulator's new code. But these nodes under the first release's simulator, in one run on a busy machine (seed 5301), had a p99 of 0.96 s
  with the simulator 0.67 s late. An untested guess is that faster nodes spend each host's 10 s allowance at once, which fills the simulator's cores.
  Serving the exports and the stream from separate cores would test it. [one-share.md](one-share.md) has what was found.

## The rebuild

Each run is `REPOS=12000 scenarios/rebuild.sh` on a freshly loaded mirror. With a queue of 8 incoming replicas in place of 32, earlier runs gave 2.93 to 2.97M records/s
(8.3 to 8.4 s, 321 to 326 MB/s). The two did not alternate, and other changes lie between them.

| Seed | Seconds | Records/s | MB/s | Written, MB | CPU of the sources and the node, s | Peak MB |
|---|---|---|---|---|---|---|
| 5201 | 5.6 | 4.40M | 489 | 5,620 | 21.0, 23.7 | 795 |
| 5202 | 5.6 | 4.37M | 486 | 5,040 | 20.5, 22.4 | 769 |
| 5203 | 7.3 | 3.32M | 370 | 5,250 | 28.2, 31.0 | 745 |

## The export and the sink

These benchmarks take their seeds from the clock. The export was held to eight cores with its node, and the sink was not pinned.

| Round | Export, records/s | CPU a record in the command and the node, µs | Sink with 1 worker | With 4 | With 8 |
|---|---|---|---|---|---|
| 1 | 918,000 | 4.2, 1.4 | 104,000 | 248,000 | 245,000 |
| 2 | 1,307,000 | 2.7, 1.0 | 126,000 | 232,000 | 236,000 |
| 3 | 1,259,000 | 2.7, 1.1 | 130,000 | 247,000 | 259,000 |

Both guesses from runs on three cores were wrong. Those had the export at 700,000 to 940,000 records/s, from which we reckoned 2.0 to 2.8 million on eight; but it
keeps only about five busy. They had the sink at 97,000 with one worker and 152,000 with four, and we expected more cores to lift it to 450,000; but it levels off
near 250,000 with most cores idle. Neither limit has been profiled.
