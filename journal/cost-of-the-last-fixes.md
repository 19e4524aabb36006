# The cost of the last fixes

**Question.** Did the fixes between the release 587801a and e4b1cbe slow the lag in a burst, or a first load?

**Hardly.** The load takes about 2% more CPU. Every other median of e4b1cbe in the tables below lies inside the release's range, or on its better side.
Three runs each cannot rule out other costs of a few percent, and say nothing of any one fix's.

Two things were not measured: the scenario `first-load`, which times a load against outside limits, and the commits after e4b1cbe.

## Method

One virtual machine of 32 AMD EPYC cores and 125 GB ran nothing else, though its host had other tenants. Nothing was scaled down: three Larkfeed nodes had 8 cores each.
`ldconfig` listed no libsecp256k1, so we take it that both builds checked signatures in Go.

The commits alternated, the release first, on seeds 7101 to 7103, with no warm-up. Each turn ran `burst` and then the load, with that commit's own simulator.
The scenario and the script are the same in both.

```sh
go build -o bin/ ./cmd/atsim ./cmd/larkfeed
bin/atsim run scenarios/burst.toml --bin bin/larkfeed --seed $seed --dir "$(mktemp -d)"
SEED=$seed scenarios/load.sh bin/atsim bin/larkfeed
```

## `burst`

All six runs ended with `ok`: no wrong answer, no limit of the scenario missed, and no needless fetch. Each cell gives the three seeds in order.

| Measure | 587801a | e4b1cbe | Medians |
|---|---|---|---|
| p99 lag, s | 0.178; 0.114; 0.110 | 0.091; 0.093; 0.118 | 0.114 to 0.093 |
| The same, from when the relay had the frame | 0.092; 0.061; 0.068 | 0.052; 0.057; 0.060 | 0.068 to 0.057 |
| The simulator's own lateness, p99 | 0.142; 0.076; 0.051 | 0.050; 0.060; 0.076 | 0.076 to 0.060 |
| Median lag, s | 0.029; 0.027; 0.028 | 0.027; 0.027; 0.028 | 0.028 to 0.027 |
| Greatest lag, s | 0.257; 0.151; 0.220 | 0.188; 0.151; 0.167 | 0.220 to 0.167 |
| p99 while a node is killed, s | 0.163; 0.543; 0.290 | 0.186; 0.232; 0.238 | 0.290 to 0.232 |
| Greatest lag then, s | 0.264; 0.639; 0.387 | 0.283; 0.325; 0.347 | 0.387 to 0.325 |
| Slowest repair, s | 1.96; 2.09; 1.04 | 1.98; 0.78; 2.05 | +1% |
| Backfill under traffic, records/s | 378,000; 372,000; 383,000 | 401,000; 387,000; 378,000 | +3% |
| The whole backfill, records/s | 356,000; 344,000; 352,000 | 362,000; 350,000; 346,000 | -1% |
| Share of the commits that were timed, % | 94.4; 96.0; 96.4 | 95.8; 96.3; 96.5 | 96.0 to 96.3 |
| CPU for a record, with the traffic's, µs | 34.4; 32.6; 32.3 | 30.3; 32.4; 34.1 | -1% |
| CPU for a commit, with the backfill's, µs | 1,604; 1,475; 1,476 | 1,447; 1,491; 1,559 | +1% |
| On the disk for a record, B | 162; 165; 163 | 161; 162; 163 | 0% |
| Peak memory of a node, MB | 1,454; 1,330; 1,398 | 1,419; 1,339; 1,298 | -4% |

The lower lags are not shown to be a gain. The release's first two turns waited 33 and 22 s in all for the host's CPUs, and the other four 6 to 10 s.
The target of 0.1 s for the p99 was met in two of e4b1cbe's three runs, and in none of the release's.
The slowest repair doubled on seed 7103 and more than halved on 7102. Both builds range from about 1 to 2 s, so no profile was taken.

## The load

`load.sh` loads 24,000 repos from hosts with no limits. It has no checker.

| Seed | Commit | Records | Records/s | CPU a record | Written | Kept | Peak memory |
|---|---|---|---|---|---|---|---|
| 7101 | 587801a | 50,632,778 | 837,000 | 18.0 µs | 410 B | 161 B | 2,498 MB |
| 7101 | e4b1cbe | 50,669,724 | 879,000 | 18.4 µs | 406 B | 159 B | 2,417 MB |
| 7102 | 587801a | 49,298,443 | 941,000 | 17.3 µs | 420 B | 156 B | 2,278 MB |
| 7102 | e4b1cbe | 49,298,443 | 810,000 | 18.4 µs | 455 B | 158 B | 2,554 MB |
| 7103 | 587801a | 48,771,832 | 802,000 | 18.0 µs | 455 B | 160 B | 2,587 MB |
| 7103 | e4b1cbe | 48,826,794 | 793,000 | 18.2 µs | 456 B | 159 B | 2,604 MB |
| Change of the median | | | -3% | +2% | +8% | -1% | +2% |

CPU is the one figure that was worse in every pair, by 1 to 6%, and its ranges do not overlap. So about 2% may be a real cost.

On two seeds the builds' counts of records differ by about 0.1%. The script reads that count from `/v1/status` as soon as the loads number 24,000, so it may
miss the last ones. That was not confirmed. In `burst`, whose checker does the counting, each pair's counts are equal.

## `crowd`, at 4ea10ed

The same machine and method, on seeds 7201 to 7203. All six runs kept every promise, so none of the thousand consumers reconnected. The seven reconnections that were seen earlier (K59) were on three small machines, and have not been tried there again.

| Measure | 587801a | 4ea10ed |
|---|---|---|
| p99 lag in the worst 10 s, s | 0.091; 0.047; 0.048 | **0.91; 0.55; 0.39** |
| Greatest lag, s | 0.20; 0.07; 0.08 | **1.28; 0.88; 0.64** |
| Backfill, records/s | 178,000; 188,000; 172,000 | 188,000; 191,000; 167,000 |
| CPU of the whole run, s | 834; 694; 693 | 836; 850; 787 |

**This is a real cost.** Each time, the worst window of 4ea10ed was the first, in which the thousand connect. We suspect that a `from=now` consumer is now [created in every shard first](bugs/from-now-during-a-failover.md), but took no profile.
