# The first release's figures, run by run

This was the page on performance at the first release. It had grown into a record of builds and seeds, so the manual now gives
each figure once, and the runs behind them stand here. Other entries that point to `docs/performance.md` for a run of that time mean this page.

One reading in it was wrong. The falling rate under "Data larger than memory" is the hosts' limit, and says nothing about the store.

All figures are against the [simulated network](../docs/internals/simulator.md), with the default build, the log synced to disk and every
signature checked. A range covers three runs on different seeds unless the text says otherwise.
Figures marked 69e41ac are from the latest build measured; unmarked ones are from earlier builds.

## Lag in a burst

Three nodes of 8 cores with Larkfeed, on one 32-core AMD EPYC machine with one disk. 1,000 hosts, backfill throughout, and
3,000 commits/s with bursts of 15,000 on 400 busy repos, in frames of 5.4 KB. One node is killed in a burst. Lag runs
from a commit's scheduled send time until a consumer of the feed has it.

```sh
go run ./cmd/atsim run scenarios/burst.toml --seed 41101   # and 41102, 41103
```

| | Target | 69e41ac, by seed | The earlier 6b42b4f, alternating |
|---|---|---|---|
| p99 in the worst 10 s | 250 ms | 100; 164; 86 ms | 279; 196; 99 ms |
| Greatest lag | 5 s | 0.15; 0.26; 0.16 s | 0.51; 0.31; 0.18 s |
| p99 while a node is killed | 2.5 s | 1.36; 1.34; 1.29 s | 1.31; 1.37; 1.32 s |
| Backfill meanwhile, mean under traffic | 200,000 records/s | 293,000; 302,000; 288,000 | 262,000; 271,000; 285,000 |
| Share of commits timed | | 93; 93; 94% | 91; 92; 94% |
| Peak memory of a node | | 1.39; 1.56; 1.30 GB | 1.37; 1.36; 1.51 GB |
| Slowest repair | | 2.0; 2.9; 1.3 s | 1.4; 1.4; 1.3 s |

All six runs passed the checker. The builds' ranges of lag overlap. The slowest repair is longer on two seeds, for a reason not found.
The [journal](baseline.md) compares with the tag `baseline`.

The untimed commits came before their repo was loaded, or behind a dropped one. Backfill is slower than its mean in a burst, and with a node dead.

This needs the cores and the links to itself. On three virtual machines with links of 1,100 Mbit/s and no kill, p99 was 1.1 s and the greatest lag 1.6 s.

## Lag through faults

The [audit's results](../docs/internals/audit.md) give it for each fault and procedure, at 15,000 commits/s.

## Against Tap

One node on 8 cores of the 32-core machine, through `/channel` with an ack for each event, alternating with Tap on PostgreSQL, which
is not made to sync. 1,000 repos, 3M records, frames of 5.1 KB. [tap.md](../docs/reference/tap.md) has the commands; add `--repos 1000 --active 200`.

The machine is virtual, and its speed varies with its neighbours. The latest runs used `--rates 35000,40000,45000` for 69e41ac, `35000` for 6b42b4f
and `7000,8000` for Tap. A rate fails if under 99% of its commits arrive in time, and that ends the run.

| | Seed 41301 | 41302 | 41303 |
|---|---|---|---|
| 69e41ac at 35,000/s | **Held:** p99 0.42 s, 210 µs a commit | **Failed:** 69% arrived | **Failed:** 86% |
| 69e41ac at 40,000/s | Failed: 98% | | |
| The earlier 6b42b4f at 35,000/s | Failed: 80% | Failed: 58% | Failed: 95% |
| Tap at 7,000/s | Failed: 35% | Failed: 68% | Failed: 71% |
| Backfill of 69e41ac, records/s | 581,000: 19 times Tap | 291,000: 4.7 times | 332,000: 6.3 times |
| Backfill of 6b42b4f | 452,000 | 306,000 | 400,000 |
| Backfill of Tap | 31,000 | 62,000 | 53,000 |
| Core-seconds that the host withheld: 69e41ac and Tap together; 6b42b4f | 316; 95 | 52; 77 | 29; 9 |

**35,000 commits/s held in one run of three, and backfill missed 5 times Tap in one.** No lower rates were tried, so these runs give no ratio of highest rates.
The host was busy, most of all on seed 41301, so do not rely on the 19 times. Tap's run on that seed was stopped after 200 s with no verdict; the other eight ended with the checker's `ok`.

The last runs that found Tap's highest rate are of earlier builds, on another machine of the same kind. On seed 2703 its host withheld 539 core-seconds in a run of
162 s, against at most 30 in the others, so a fourth run was added, without Tap.

| Seed | Highest rate with p99 under 5 s | p99 there | Backfill, records/s |
|---|---|---|---|
| Target | 5 times Tap | | 5 times Tap |
| 2701 | 35,000/s: 5.0 times | 0.44 s | 538,000: 9.7 times |
| 2702 | 35,000/s: 5.8 times | 0.37 s | 477,000: 6.0 times |
| 2703 | 35,000/s, the lowest tried, failed | | 504,000: 5.9 times |
| 2704 | 40,000/s, the highest tried | 0.69 s | 553,000 |
| Tap, seeds 2701 to 2703 | 7,000, 6,000 and 7,000/s | 1.4 to 4.1 s | 55,000 to 85,000 |

The rates went up by 5,000 from 35,000, and by 1,000 from 6,000 for Tap, which took 1,180 to 1,325 µs of CPU for each commit. Every run ended with the checker's `ok`.

**The target of 200 µs of CPU for each commit is missed.** An earlier build [met it in one run of three](commit-cpu.md). The machine's speed varies by more than the builds differ.
In a profile, K-256 signatures take 58% of a commit, the
other checks 12%, and no other part over 6%. We found no faster library that needs only Go. Building with
`-tags libsecp256k1` takes a quarter off: 162 to 178 µs a commit against 221 to 236, at 15,000 commits/s through the feed on an 8-core virtual machine, with an earlier build.

## Backfill of the mirror alone

One node on 8 cores of that machine loads about 24M records from hosts with no limits. The figures include feeding every op to the checker.

```sh
go run ./cmd/atsim run scenarios/backfill.toml --seed 2701
```

| | Target | Seed 2701 | 2702 | 2703 | 2704 | 3105 |
|---|---|---|---|---|---|---|
| Records/s | 1.2M | 1.25M | 1.35M | 0.87M | 1.49M | 1.48M |
| CPU for each record | 5.5 µs | 5.4 µs | 5.1 µs | 6.2 µs | 4.5 µs | 4.5 µs |

**Four runs of five meet the targets.** The other ran in the same 162 s as the failed run above. The last is from a later build than the rest. A quarter of the CPU is packing and
compression, a sixth reading and hashing blocks, and an eighth the feed.

## Reads

One node with Larkfeed and about 5M records in 64 shards, on 8 cores of the 32-core machine. One client on the same cores, through HTTP, discards the replies.

```sh
go test ./larkfeed -run xx -bench Interfaces
```

| Request | Time |
|---|---|
| `getLatestCommit` | 0.16 to 0.24 ms |
| `getRecord` | 0.3 to 0.4 ms |
| `listRecords`, 100 | 0.8 to 1.4 ms |
| `listRepos`, 1,000 | 3.0 to 5.5 ms |
| `getRepo`, about 45 records / 1M records | 0.35 to 0.76 ms / 0.7 to 1.1 s |
| Counts for 1 post / 100 posts | 0.7 to 1.2 ms / 4.7 to 7.0 ms |
| Search for 1 word / 3 common words | 1.8 to 2.9 ms / 23 to 33 ms |
| An account's page; `/v1/status` | 1.4 to 2.0 ms each |
| Replay of everything to a new consumer, as full JSON | 4.0 to 5.1 s: 1.0M to 1.2M records/s |

The figures for the [PostgreSQL sink](../docs/reference/postgres.md), the [scrub](../docs/internals/storage.md), [snapshots](../docs/internals/replication.md), the
[verifier](../docs/internals/verification.md) and the [host scheduler](../docs/internals/hosts.md) are in [earlier-figures.md](earlier-figures.md).

## A 2 GB repo

`resync-race` and its eight variations all pass, with three nodes and the simulator on one machine: an 8-core virtual one for the variations
(seeds 9801 to 9808), and the shared one below for `resync-race` (9633). Other repos' greatest lag is 0.7 to 1.9 s, and a node grows by
727 to 764 MB, of the 1,000 allowed. Those runs are of an earlier build; on the current one `resync-race` passes too (seed 51002), and a node grows by 804 MB.

## Full-size scenarios

Unless a section says otherwise, these ran on virtual machines with 8 AMD EPYC cores, 32 GB and a disk of about 200 MB/s. Traffic between them goes through
tunnels that use the same cores and carry about 280 MB/s, and one machine can be up to twice as fast as another. Each figure is
from one run unless it is a range. "Four machines" means three nodes and the simulator, each on its own, [attached](../docs/internals/scenarios.md):

```sh
atsim run scenarios/stampede.toml --seed 9513 --address SIM --base-port 5000 --attach A:2480,B:2480,C:2480
```

| On four machines | Seed | Big host's allowance used | Refused | Small hosts past 1.1 times their floor | Slowest repair | Greatest lag | Commits on loaded repos, over listing order |
|---|---|---|---|---|---|---|---|
| Limit | | 95% | 0.5% | 10 s | 5 s | 5 s | +10 points |
| `stampede` | 9513 | 99.5% | 0.38% | 3.0 s | 0.77 s | 0.24 s | +33 |
| `stampede/changing` | 9514 | 104% | 0.37% | 2.3 s | 1.06 s | 0.14 s | +36 |
| `stampede/misadvertised` | 9504 | 99.5% | 0.09% | 2.3 s | 0.64 s | 0.20 s | +33 |
| `stampede/no-headers` | 9515 | 98.7% | 0.15% | 2.1 s | 0.66 s | 0.15 s | +33 |
| `stampede/real-shape` | 9503 | 269% | 0 | 6.3 s | 0.71 s | 0.31 s | +17 |

A share is of the limit's mean rate. It can pass 100% since a window's requests may be spent early: `real-shape` loads in 56 s of a
five-minute window. These limits need spare cores. With everything on one overloaded machine, three runs of three missed them: small hosts
took 11 to 20 s, and as little as 82% of the allowance was used.

On one 32-core machine with nothing else to do, 69e41ac passes: `atsim run scenarios/stampede.toml --nodes 3 --cores 8 --seed SEED`.

| Seeds 41201 to 41203 | Allowance used | Refused | Small hosts | Slowest repair | Greatest lag | Over listing order |
|---|---|---|---|---|---|---|
| 69e41ac | 99.4 to 99.5% | 0.27 to 0.37% | 3.6 to 4.0 s | 0.64 to 0.72 s | 0.16 to 0.18 s | +32 to +33 |
| The earlier 6b42b4f, alternating | 99.5% | 0.26 to 0.36% | 3.5 to 4.1 s | 0.64 to 0.71 s | 0.13 to 0.30 s | +32 to +33 |

The next ran on 18 cores of a 32-core machine, shared with other heavy work: `atsim run FILE --cores 0 --seed SEED`.

| Scenario | Seed | Result |
|---|---|---|
| `smoke`, `demo` | 9631, 9632 | Pass, in 23 and 31 s. |
| `accounts` | 9623 | Passes. Lag is at most 0.23 s, and one repo is fetched at most 9 times. |
| `quiet`, `quiet/notices`, `quiet/swapped` | 9611 to 9613 | Pass. Every repo matches within 12 s of the traffic's end, with no needless fetch. |
| `quiet/long-listing` | 9601 | Passes. The lost commits are found in 579 s, of the 600 allowed; the listing alone takes 560. Seed 9101 took 594 s. |
| `chaos/snapshots` | 9621 | Passes. Lag is at most 1.4 s, and 4.4 s during a fault. |
| `chaos/crash-points` | 9622 | Passes, with 10 crashes. |

`chaos` needs all 32 cores. With them it passes (seed 51001), with a lag of at most 0.2 s, and 4.1 s during a fault. **It fails on 8 cores, or on shared ones:**
the nodes cannot carry 15,000 commits/s, fall past the relay's window, and send snapshots where single commits were due.

### Scale up

`scale` and `scale/tenth`, with three nodes of 8 cores, Larkfeed and the simulator on one 32-core AMD EPYC machine. Repos average 7 records,
so this is the cost of a repo. Every run ended with the checker's `ok`.

```sh
go run ./cmd/atsim run scenarios/scale.toml --seed 31101
```

| | Target | 400,000 repos, seeds 31101 to 31103 | 4M repos, seeds 31101 and 31102 |
|---|---|---|---|
| Backfill, repos/s | At most 20% less | 12,500; 13,200; 13,000 | 12,500; 11,900: **1% and 9% less** |
| The nodes' CPU for each record | | 197 to 199 µs | 239 to 245 µs |
| 15,000 commits/s for 45 s, p99 lag in the worst 10 s | | 0.04 to 0.07 s | 0.07 s |
| Greatest lag | 5 s | 0.08 to 0.18 s | 0.13 to 0.15 s |
| The nodes' CPU for each commit | | 530 to 590 µs | 630 µs |
| Peak memory of a node | 4 GB | 0.7 GB | 0.9 GB |

A rate runs from the nodes' start, which weighs more in the short run. A repo costs 20 to 24% more CPU at 4M, mostly in compaction and in reads of states,
so expect a wider gap on nodes that are short of cores. Leads are spread by number, so on unequal machines the slowest finishes alone:
an earlier build on four such machines loaded 33% less.

### Cold restart

`cold-restart` at 4M repos, with three nodes of 8 cores and the simulator on 26 cores of that machine. This is one run, which passed.
The nodes' files are dropped from the page cache, but a virtual disk may be cached outside the machine.

```sh
go run ./cmd/atsim run scenarios/cold-restart.toml --seed 31201
```

| | Target | Measured |
|---|---|---|
| Ready after the start | 10 s | 3.6 s |
| Identity lookups on the slowest node in the fifth second after that, while catching up with the stream | 200,000/s | 815,000/s |
| Lookups of unchanged identities; fetches of repos in step | 0; 0 | 0; 0 |
| Keys changed in the outage; directory down | Noticed; known repos carry on | Both hold |
| Greatest lag of a commit from the 10 s outage, or the 30 s after it | | 21 s |
| Greatest lag otherwise | 5 s | 0.15 s |
| Peak memory of a node | | 1.6 GB |

The nodes answer [from memory](../docs/internals/storage.md). Catching up makes way for so many lookups, and takes a few seconds longer.

### Seeding

Three nodes of `atmirror` on four machines load one host that allows 50 requests/s, from a mirror on the simulator's machine. The seed is frozen while 100
commits/s go on, so part of it is stale. Both runs end with the checker's `ok`.

```sh
atsim serve scenarios/seeded.toml --seed 9502 --hosts 1 --delay 2h   # the same repos, with no limit; mirror it as SEED
atsim run scenarios/seeded.toml --seed 9502 --attach ...             # start the nodes with --seed-from SEED and its password
```

| Repos | The limit allows | Loaded in | Faster by | Requests to the host |
|---|---|---|---|---|
| 300,000, of 7 records on average | 6,000 s | 30 s | 197 times | 1,372 |
| 60,000, of 240 records (`max_records = 1000`) | 1,200 s | 25 s | 48 times | 703 |

The second is from an earlier build, with the seed on a fifth machine, and is 580,000 records/s. At that rate, repos of the real mean size,
1,400 records, would load about 8 times faster than the limit allows.

### Data larger than memory

`outgrow` runs one node with Larkfeed, two consumers and two readers, beside the simulator on one machine. A cgroup holds the node and its
page cache to 1,500 MiB. The hosts' limits pace the backfill once the busy repos are in, and the stream brings 1,500 commits/s for 30 minutes.

```sh
# capped: a script that joins the cgroup and runs `larkfeed "$@"`, with no other setting
atsim run scenarios/outgrow.toml --cores 0 --seed 8102 --bin ./capped
```

**It passes, with 11.5 times as much data as memory:** 107M records in 18.1 GB. In this one run p99 lag in the worst 10 s was 0.57 s, the greatest lag
0.66 s, and all 155,000 reads were answered rightly. The node's resident size peaked at 1.02 GB.

| Minutes | Records/s | Data at the end | Written, read | Written for each byte of growth | Cores | Most own memory |
|---|---|---|---|---|---|---|
| 0-5 | 134,000 | 7.3 GB | 128, 33 MB/s | 5.3 | 4.4 | 0.98 GB |
| 5-10 | 65,000 | 10.7 GB | 74, 18 MB/s | 6.4 | 3.5 | 0.96 GB |
| 10-15 | 52,000 | 13.0 GB | 71, 26 MB/s | 9.1 | 3.3 | 0.88 GB |
| 15-20 | 54,000 | 15.2 GB | 75, 39 MB/s | 10.5 | 3.5 | 0.92 GB |
| 20-25 | 50,000 | 17.3 GB | 72, 36 MB/s | 10.2 | 3.4 | 0.90 GB |
| 25-28 | 44,000 | 19.0 GB | 74, 45 MB/s | 7.9 | 3.4 | 0.90 GB |

In all the node wrote 143 GB, the Raft log and temporary files included: 7.9 times its final size.

| Reads under that load, one at a time, after about 20 minutes | Median | Slow ones |
|---|---|---|
| Larkfeed's counts for a post that has none | 12 ms | p95 22 ms |
| `listRecords`, 50 records of a random repo | 3.3 ms | p99 12 to 22 ms |
| `getRepo` of a random repo | 5 to 8 ms | p99 230 to 260 ms |
| Larkfeed's search for a word | 27 ms | p99 99 ms |

The last three rows are from two runs of an earlier build, in which counts for posts that had some took 20 to 26 ms.
A virtual disk may be cached outside the machine, so these reads may be faster than truly cold ones.

| Disk for a record | Bytes |
|---|---|
| Mirror alone, compacted (the target is 80) | 77.9 |
| With Larkfeed, compacted | 132 |
| With Larkfeed, two consumers' logs and the Raft log, at the end of the run above | 166 |

The first two are `data/` of one node with no consumers, after loading 34.4M records (26.3M with Larkfeed) in 16,000 repos from `atsim serve --seed 7305`, and then
Pebble's `Compact`. Left to itself the store was within 2% of that. The Raft log held another 0.2 GB. Simulated records may compress unlike real ones.

## Sixty-four nodes

[earlier-figures.md](earlier-figures.md#coordination) gives the cost of coordination for 64 nodes on one machine, idle and at 1,000 commits/s.

## Scale out

Larkfeed with 3 replicas and 64 shards, on virtual machines of 8 AMD EPYC cores. The stream comes from 24 relays that each carry one host
(6 relays of four hosts, for 3 machines), and [each is read by one node](../docs/internals/stream.md). The simulator has three or four more machines.
A run is 20 s at one rate after the backfill, on a new seed, with frames of 5.2 KB and Zipf-skewed traffic to 600 repos. Lag is p99 in the worst 10 s, and must be under 5 s.

```sh
atsim relay IP:4001     # once for each relay, eight or twelve to a machine
GOGC=400 atsim run scenarios/scale-out.toml --address SIM --base-port 5000 --attach A:2480,B:2480,... --relays http://IP:4001,...   # set the rate in the file
```

| Machines | Commits/s | Lag | Checker |
|---|---|---|---|
| 3 | **40,000** | 0.29 s | ok |
| 3 | 45,000; 50,000 | 7.6 s; 14 s | failed on lag; they applied 40,000 to 44,000 a second |
| 3 | 55,000 | 29 s | failed: one node outran a relay's window, and repaired by snapshots |
| 9 | 100,000; **115,000** | 0.50 s; 0.98 s | ok |
| 9 | 120,000; 130,000 | 10 s; 9.4 s | failed on lag |
| 12 | **130,000** | 0.35 s | ok |
| 12 | 150,000 | 4.45 s, and rising | ok |

**Twelve machines kept up with 130,000 commits/s, 3.25 times what three did. They passed at 150,000 only because the run is short:** they applied about
145,000 a second, and a few more seconds would have broken the limit. Each figure is one run. The machines were in two zones, and their network's tunnels took about 1.3 cores of each.

The limit is the busiest node's CPU. At 150,000 the nodes led from 8,900 to 15,900 commits/s, since leads are balanced by number and not by traffic, and the machines
were 4.5 to 7.6 cores busy. A commit cost the cluster about 390 µs: 31% signatures, 14% compaction, 9% applying on the replicas, and 13% reading the relays and sending between nodes.
Balancing leads by traffic [showed no gain](several-relays.md#leads-by-traffic-built-and-taken-out) on 12 small nodes. With so few busy repos the caches are hot, and the shards less even than on a real network.

**One relay cannot deliver these rates.** A connection carried about 200 MB/s here, which held 6 and 12 machines alike to 38,000 commits/s.

With one of 9 nodes killed at 60,000 commits/s, the slowest commit took 1.4 s and no repo needed a repair. That run has no verdict, because the node was not restarted for the final reads.

## Replication alone

These were measured on the first release, with `GOMAXPROCS=8 go test ./internal/replica -run '^$' -bench . -benchtime 1x`. Three nodes share one process
and one disk, with no sockets, on a shared 32-core AMD EPYC whose load average was 70 to 110. Ranges
are of three runs. The load is 64 groups that each propose 1 KB every 5 ms; CPU includes the data store.

| Measure | Result |
|---|---|
| Proposal to applied, at 12,600 proposals/s | p50 3.4-6.0 ms, p99 14-32 ms; 0.9-1.1 cores a node |
| The same beside backfill, of which 60-82 MB/s of the 100 offered was admitted | p50 8-14 ms, p99 56-114 ms; 1.2-1.5 cores a node |
| Elections in 10 s with 16 spinning goroutines a core | 0 |
| Idle, 64 groups / 256 groups | 0.008-0.009 / 0.014-0.015 cores a node |
| A node is cut off, until all groups have leaders | 0.93-1.02 s |
| All three lose power, until all groups have leaders (disks in memory) | 0.38-0.59 s |
| Catching up from the log | 165-249 MB/s |
