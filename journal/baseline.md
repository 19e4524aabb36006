# The baseline

`bcf71452d294404a410c0cea131b521c685725a5`, tagged `baseline`, is where the demo first ran from start to finish
with the checker's `ok`. Later versions are measured against it.

`scenarios/burst.toml` on an otherwise idle 32-core AMD EPYC machine: three nodes of 8 cores, and the rest for the
simulator and checker. Both builds were judged by ea522ca's `atsim` and scenario file, alternately, on seeds 901 to 903.

| | `baseline` | ea522ca |
|---|---|---|
| p99 lag in the worst 10 s | 33.2 / 42.4 / 33.9 s | 0.097 / 0.097 / 0.095 s |
| Greatest lag | 39.1 / 46.5 / 37.3 s | 0.19 / 0.23 / 0.17 s |
| p99 with a node killed | 35.7 / 51.4 / 23.4 s | 1.50 / 1.28 / 1.23 s |
| Share of commits timed | 76 / 84 / 89% | 93 / 92 / 94% |
| Backfill under traffic, records/s | 149,000 / 182,000 / 190,000 | 286,000 / 284,000 / 304,000 |
| Peak memory of a node | 3.4 / 4.0 / 3.4 GB | 1.4 / 1.6 / 1.4 GB |
| Mean frame | 5.4 KB | 5.4 KB |
| Checker | No wrong answer; over the 5 s limit in each run | `ok` |

The baseline's lag is mostly one fault and not slowness throughout. It downloaded every busy repo at once and then
took most of a minute to store them, and the checker stops excusing a repo's commits ten seconds after its export.
`pacing.md` has the steps from there.

The same scenario on a 32-core machine that others were using, in the order run:

| Build | Other load | p99 | Greatest | With a node killed | Records/s |
|---|---|---|---|---|---|
| Just before ea522ca | Heavy | 5.9 s | 9.6 s | 1.25 s | 222,000 |
| `baseline` | Heavy | 16.8 s | 24.3 s | 17.7 s | 219,000 |
| Just before ea522ca | Light | 0.105 s | 0.21 s | 1.30 s | 321,000 |
| With busy repos landing first, since reverted | Heavy | 17.5 s, 5.3 s | 35.6 s, 14.5 s | 1.23 s, 1.31 s | 202,000; not noted |
| 0165e25 | Light | 0.142 s | 0.23 s | 1.21 s | 253,000 |

So the first half minute is still the weak spot: the nodes download about 4M records in their first five seconds, and
when their cores are contended, busy repos wait longer than the checker allows.

`scenarios/backfill.toml` on the idle machine, alternating, seeds 951 to 953:

| | `baseline` | dc2a2a8 |
|---|---|---|
| Records/s | 842,000 / 919,000 / 1,010,000 | 1,113,000 / 1,187,000 / 1,436,000 |
| CPU, µs a record | 7.1 / 6.7 / 6.3 | 5.9 / 5.6 / 4.7 |

## Against Tap

The first run, on a shared machine, had 35,000 commits/s at 186 µs, exactly five times Tap. Three runs on a machine of its
own had 30,000 at 243 to 257 µs, and those are the published figures. In a profile of such a node, K-256 signatures
are 47% to 60% of the CPU; then proofs 9%, folding 7%, allocation 5%, the feed 5% and reading old records 4%. Skipping packs with few
rows when folding, and not decoding a whole pack for one record, might give 10% between them. They were not built, and would not reach 200 µs there. `libsecp256k1` does.

## After the work on CPU

`commit-cpu.md` and `overload.md` have the changes. The comparison with Tap and the backfill were run again at 21261c6 (seeds 2701 to 2703), and `burst` and seed 2704 at 61258ab;
`docs/performance.md` has the figures, which replace those above. Through `/channel` the node went from 30,000 commits/s at 243 to 257 µs to 35,000 or 40,000 at 197 to 223.
One run, in which the host withheld a tenth of the whole machine's time, delivered 35% of 35,000/s in time. It is published with the rest. The p99 of `burst` rose from 96 to 110 ms, and we did not find out why.

`burst` at that time, three seeds from 2711:

| | Target | Measured | The tag `baseline`, alternating |
|---|---|---|---|
| p99 in the worst 10 s | 250 ms | 109 to 110 ms | 28 to 38 s |
| Greatest lag | 5 s | 0.19 to 0.22 s | 41 to 45 s |
| p99 while a node is killed | 2.5 s | 1.3 to 1.4 s | 5.9 to 47 s |
| Backfill meanwhile, mean under traffic | 200,000 records/s | 284,000 to 305,000 | 178,000 to 190,000 |
| Share of commits timed | | 92 to 94% | 82 to 93% |
| Peak memory of a node | | 1.3 to 1.5 GB | 3.6 to 3.7 GB |

## 69e41ac against 6b42b4f

`docs/performance.md` has these runs: `burst`, `stampede` and `/channel`, three alternating pairs each. None was repeated.

`stampede` had missed its limit for small hosts (14.5 s against 10) on a starved machine after 0140a10. With 8 cores a node the builds are within 0.11 s of each other on every seed,
so there is no regression with spare cores. They were not compared on starved ones.

The plan for `/channel` was a mistake. To save time it began at the rates that had held before, 35,000/s and Tap's 7,000/s. The host was busy, eight runs of nine failed their first rate,
and so no ratio came of it. Begin well below the expected rate. A failed rate's CPU figure is divided by the commits scheduled, not those handled, so it is not published.

Before these, 2390cc8 held 35,000/s on seeds 3201 to 3203 with p99 of 0.60, 0.15 and 0.48 s, and 6b42b4f with 1.1, 1.1 and 0.25 s. That the same 6b42b4f now failed three times points to the machine.
