# The cost of the last fixes

**Question.** Did the fixes since the second release, 587801a, slow the lag in a burst, or a first load? It was asked at e4b1cbe, and [again at b6fb874](#again-at-b6fb874).

**At b6fb874 the load shows no cost, and `burst` may show a small one:** 4% more memory, and 0.03 to 0.04 s on the greatest lag. One run of `stampede` took a fifth more CPU, which is not explained.

**At e4b1cbe, hardly.** The load takes about 2% more CPU. Every other median of e4b1cbe in the tables below lies inside the release's range, or on its better side.
Three runs each cannot rule out other costs of a few percent, and say nothing of any one fix's.

Two things were not measured: the scenario `first-load`, which times a load against outside limits, and the commits after 2710010.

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

## `burst`, at e4b1cbe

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

## The load, at e4b1cbe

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

## Again, at b6fb874

The method and the seeds are the same, on a fresh machine of the same kind. All six runs of `burst` ended with `ok`, with no needless fetch.

| Measure | 587801a | b6fb874 | Medians |
|---|---|---|---|
| p99 lag, s | 0.154; 0.077; 0.094 | 0.135; 0.103; 0.095 | 0.094 to 0.103 |
| The same, from when the relay had the frame | 0.096; 0.061; 0.056 | 0.095; 0.057; 0.076 | 0.061 to 0.076 |
| The simulator's own lateness, p99 | 0.092; 0.045; 0.056 | 0.066; 0.060; 0.052 | 0.056 to 0.060 |
| Median lag, s | 0.028; 0.027; 0.027 | 0.029; 0.028; 0.027 | 0.027 to 0.028 |
| Greatest lag, s | 0.258; 0.153; 0.159 | 0.295; 0.186; 0.194 | 0.159 to 0.194 |
| p99 while a node is killed, s | 0.227; 0.253; 0.288 | 0.482; 0.301; 0.242 | 0.253 to 0.301 |
| Greatest lag then, s | 0.333; 0.360; 0.383 | 0.595; 0.400; 0.351 | 0.360 to 0.400 |
| Slowest repair, s | 2.03; 2.04; 0.84 | 2.07; 0.85; 0.88 | 2.03 to 0.88 |
| Backfill under traffic, records/s | 369,000; 379,000; 378,000 | 387,000; 374,000; 381,000 | +1% |
| The whole backfill, records/s | 345,000; 347,000; 354,000 | 361,000; 346,000; 346,000 | 0% |
| Share of the commits that were timed, % | 94.0; 96.3; 96.3 | 95.6; 96.1; 96.3 | 96.3 to 96.1 |
| CPU for a record, with the traffic's, µs | 35.0; 32.3; 32.5 | 34.6; 34.9; 32.6 | +7% |
| CPU for a commit, with the backfill's, µs | 1,585; 1,462; 1,485 | 1,615; 1,560; 1,486 | +5% |
| On the disk for a record, B | 163; 164; 163 | 164; 166; 163 | 0% |
| Peak memory of a node, MB | 1,381; 1,353; 1,333 | 1,410; 1,370; 1,408 | +4% |
| The whole turn's wait for the host's CPUs, s | 24; 22; 54 | 68; 10; 25 | 24 to 25 |

The greatest lag, the peak memory and the CPU for a commit were worse in every pair, the last by 0 to 7%. The medians of the memory and of both lags while a node is killed lie above the release's ranges.
But the release's own runs in the first comparison reached 1,454 MB, and 0.54 and 0.64 s, so none of this is shown to be a cost. The worst lags of b6fb874 came in the turn that waited longest for the host.

| Seed | Commit | Records | Records/s | CPU a record | Written | Kept | Peak memory |
|---|---|---|---|---|---|---|---|
| 7101 | 587801a | 50,451,723 | 826,000 | 18.3 µs | 420 B | 164 B | 2,272 MB |
| 7101 | b6fb874 | 50,624,262 | 724,000 | 19.0 µs | 420 B | 147 B | 2,465 MB |
| 7102 | 587801a | 49,309,953 | 689,000 | 19.5 µs | 450 B | 151 B | 2,530 MB |
| 7102 | b6fb874 | 49,298,443 | 811,000 | 17.5 µs | 411 B | 159 B | 2,288 MB |
| 7103 | 587801a | 48,719,348 | 621,000 | 20.2 µs | 448 B | 154 B | 2,563 MB |
| 7103 | b6fb874 | 48,719,348 | 664,000 | 20.5 µs | 459 B | 154 B | 2,544 MB |
| Change of the median | | | +5% | -3% | -6% | 0% | -3% |

Every median of the load lies inside the release's range. The 2% of CPU seen at e4b1cbe did not show again, but these runs vary too much to rule it out.
The release itself loaded 621,000 to 826,000 records/s here and 802,000 to 941,000 before, so only runs that alternate can be compared.

## Three more scenarios, at 2710010

That commit differs from b6fb874 only in a test and the journal. Three runs of each scenario did not fit the time, so **each is one pair,** the release first, on another fresh machine.

```sh
bin/atsim run scenarios/burst/wide.toml --bin bin/larkfeed --seed 7101
bin/atsim run scenarios/chaos.toml --seed 7102   # it builds its own nodes, to skew their clocks
bin/atsim run scenarios/stampede.toml --bin bin/larkfeed --nodes 3 --cores 8 --seed 7103
```

Each cell gives 587801a and then 2710010. No run had a wrong answer or a needless fetch.

| Measure | `burst/wide` | `chaos` | `stampede` |
|---|---|---|---|
| Verdict | **Both fail** | Both `ok` | Both `ok` |
| Share of the commits that were timed, % | **50.7; 56.5** | 92.9; 92.9 | 97.9; 97.6 |
| p99 lag, s | 0.298; 0.244 | 0.045; 0.044 | 0.043; 0.123 |
| The same, from when the relay had the frame | 0.175; 0.243 | 0.045; 0.042 | 0.043; 0.122 |
| The simulator's own lateness, p99 | 0.258; 0.112 | 0.003; 0.003 | 0.004; 0.004 |
| Greatest lag, s | 0.975; 0.318 | 0.087; 0.081 | 0.119; 0.192 |
| p99 during a node's fault, s | 0.257; 0.207 | 3.20; 3.21 | |
| Greatest lag then, s | 0.345; 0.301 | 3.52; 3.43 | |
| Slowest repair, s | 0.71; 0.71 | 4.33; 4.69 | 0.68; 1.48 |
| Backfill under traffic, records/s | 389,000; 459,000 | 39,800; 39,800 | 17,100; 16,800 |
| The whole backfill, records/s | 499,000; 508,000 | 38,900; 37,800 | 16,900; 16,800 |
| CPU for a record, with the traffic's, µs | 31.2; 31.1 | 266; 276 | 173; 215 |
| CPU for a commit, with the backfill's, µs | 1,523; 1,732 | 750; 770 | 2,926; 3,635 |
| On the disk for a record, B | 145; 144 | 277; 270 | 214; 226 |
| Peak memory of a node, MB | 2,800; 2,845 | 1,475; 1,602 | 681; 738 |
| Requests refused, % | 0; 0 | 0; 0 | 0.31; 0.29 |
| Share of a big host's allowance that is used, % | | 95.4; 95.5 | 99.3; 101.6 |
| A small host's overrun, s | | | 3.3; 3.9 |
| CPU of the whole run, s | 4,232; 4,342 | 3,350; 3,272 | 831; 998 |
| Wait for the host's CPUs, s | 29; 46 | 10; 24 | 3; 31 |

`burst/wide` fails its limit of 75% timed on both builds, and nothing else, [as before](one-share.md#whole-runs-and-what-is-still-wrong).
Its CPU for a commit is 14% higher, but that counts the backfill beside it, which ran 18% faster.

**`stampede` may show a cost.** The nodes took 24% more CPU, the p99 nearly trebled and the slowest repair doubled, all within the scenario's limits. That run also waited eleven times as long for
the host's CPUs, and one pair cannot tell the two causes apart. It was not repeated, and no profile was taken.
