# Earlier figures

The manual gives only the figures of the current release. These are the ones that it held before: those of the first three releases, and of builds
on the way to the fourth. "This version" below means dbe97aee. Entries that point to `docs/performance.md` for a run of that time mean this page.

Every figure here is **measured**, unless it is marked as modelled (from the real store with its sizes divided) or as arithmetic.
The runs use the simulated network, sync the log to disk and check every signature. A range covers three runs on
different seeds unless the text says otherwise. *Lag* runs from a commit's scheduled send time until a consumer of the feed has it, and
*p99* is its 99th percentile in the worst 10 s of a run.

The first section measures this version. The next four, from [Lag in a burst](#lag-in-a-burst) to [Chaos](#chaos), measure the third release shortly before its last fixes, with signatures checked in Go. The
[journal](cost-of-the-last-fixes.md) has each run beside one of the second release. **Figures in the other sections were taken on the second release,** or on builds shortly before it, unless they name another.

| Name on this page | Hardware |
|---|---|
| The large machine | One virtual machine with 32 AMD EPYC cores and one disk. Its speed varies with its neighbours. |
| Small machines | Virtual machines with 8 AMD EPYC cores, 32 GB and a disk of about 200 MB/s. Their links are tunnels that use the same cores and carry about 280 MB/s. One machine can be twice as fast as another. |

The cost of a single part is given with that part: the verifier, the stream reader, the
host scheduler, listings of 30,000 hosts, the store, coordination and the
PostgreSQL sink. The audit gives the lag through each fault and procedure.

## Against the third release

Three nodes of 8 cores run Larkfeed on the large machine. The two builds take turns, with one simulator. The rows of `load.sh` and `cost.sh` have Larkfeed's version 3 on both,
and in the others each build has its newest. **Every target here is missed.**

| Measure | Scenario | Third release | This version | Target |
|---|---|---|---|---|
| A load's records/s (one run) | `load.sh` | 673,000 | 991,000 | Twice |
| Its CPU for a record | | 21.9 µs | 13.2 µs | Half |
| Its bytes written; kept | | 433; 173 | 333; 151 | 0.6; 0.8 times |
| CPU for a live commit, on all nodes | `cost.sh commit` | 450-472 µs | 290-363 µs | Half |
| CPU for a small repo, of 400,000 | `cost.sh repo` | 1.27-1.43 ms | 0.86-0.90 ms | Half |
| Commits timed (one run) | `burst/wide.toml` | 49% | 73% | 75% |
| Its backfill under traffic, records/s | | 381,000 | 606,000 | 1.7 times |
| Its p99 lag; with a node killed | | 0.13; 0.37 s | 0.39; 0.43 s | 0.1; 0.25 s |
| Posts counted in time, of 100,000/s asked | `serve.toml` | 91-200/s | 54,000-73,000/s | All, at a p99 of 20 ms |
| p99 of `getRecord`, at 50,000/s asked | | 0.03-0.76 s | 0.28-1.03 s | 20 ms |
| CPU for one count | | 9.3-11.0 ms | 3.1-3.6 ms | A fifth |
| CPU for a search | | 28-34 ms | 28-35 ms | Half |

A second run of `burst/wide`, while the machine was starved of CPU, timed 46% of its commits and had a greatest lag of 5.6 s.

## Lag in a burst

Three nodes of 8 cores run Larkfeed on the large machine, and backfill throughout. The stream brings 3,000 commits/s with bursts of 15,000, and one
node is killed in a burst. In `burst` the traffic is on 400 repos, in frames of 5.4 KB, and 1,000 hosts set limits. In `burst/wide` it is on 100,000
repos, in frames of 4.3 KB, and 90 hosts offer more than the nodes can load.

```sh
go run ./cmd/atsim run scenarios/burst.toml   # or burst/wide.toml
```

| Measure | Target | `burst`, three runs | `burst/wide`, one run |
|---|---|---|---|
| Verdict | `ok` | `ok` | **Fails on the share timed** |
| p99 lag | 0.1 s | **0.095 to 0.135 s** | **0.24 s** |
| The same, from when the simulator's relay had the frame | | 0.057 to 0.095 s | 0.24 s |
| Greatest lag | 5 s | 0.19 to 0.29 s | 0.32 s |
| p99 lag while a node is killed | 0.5 s | 0.24 to 0.48 s | 0.21 s |
| Greatest lag then | 0.5 s | **0.35 to 0.60 s** | 0.30 s |
| Backfill under traffic, records/s | 700,000 in `burst/wide` | 374,000 to 387,000 | **459,000** |
| Share of the commits that were timed | 75% | 96% | **56%** |
| Peak memory of a node | | 1.4 GB | 2.8 GB |

`burst` met the target for the p99 in one run of three, and that for the greatest lag while a node is killed in two.
In one earlier run, not alternated with these, the first release had a p99 of 0.10 s, and 1.3 s while a node was killed, beside 293,000 records/s.

A commit is not timed if it comes before its repo is loaded, or behind a dropped commit. **`burst/wide` fails its limit of 75% timed,** which takes about 660,000 records/s.
In its bursts the nodes cut backfill's share to near the least. No run gave a wrong answer.

The rest of this section is from the second release. On three small machines, with two more for relays, the runs were cut to 20 s at 3,000 commits/s and 25 s at 15,000, with no fault. The target is 0.2 s beside 400,000 records/s.
One of `burst/wide` had a p99 of 0.17 s beside **345,000** records/s, with 30% of the commits timed. Two of `burst` had **3.1 and 4.4 s**; in the one that was examined, frames reached the nodes that late.
The [journal](one-share.md) has each run.

`burst/faults` brings one fault after another at 15,000 commits/s, with no backfill. These are the greatest lags in one run on the large machine.

| Fault | Target | Greatest lag |
|---|---|---|
| A node is paused for 4 s | 1.5 s | 1.3 s |
| A node is killed behind the scenario's proxies, which hide that its port is closed | 1.5 s | 1.1 s |
| The consumer's node is cut off | 3 s | 2.6 s |
| All nodes are down for 10 s, with 2,000 repos | 14 s | 11.7 s |
| One disk of five small machines does 50 operations a second, in one run of the audit's recorder | 1 s | **1.4 s** |

## Loading with Larkfeed

Three nodes, each on 8 cores of the large machine, load 24,000 repos with 48 to 51M records from 90 hosts with no limits. There is no consumer.
Bytes are those of one node, as the kernel counts them, with the Raft log among those written.

```sh
go build -o bin/ ./cmd/atsim ./cmd/larkfeed && scenarios/load.sh bin/atsim bin/larkfeed
```

| Measure | Target | This version | The first release, in earlier runs |
|---|---|---|---|
| Records/s | Three times the first release | **664,000 to 811,000** | 240,000 to 317,000 |
| CPU for a record, all nodes together | A third | **17.5 to 20.5 µs** | 49 to 57 µs |
| Written for a record | 350 B | **411 to 459 B** | 774 to 793 B |
| On the disk for a record, as the load ends | 110 B | **147 to 159 B** | 149 to 155 B |
| Peak memory of a node | | 2.3 to 2.5 GB | 2.2 to 2.3 GB |

**The targets for bytes are missed, and the other two are not shown to be met.** The two columns did not alternate, and the machine's speed varies, so they give no ratio.
A build shortly before the second release did alternate with the first, and missed both: it loaded **2.2 to 2.8 times** as fast, with **35 to 37%** of the CPU. This version alternated with the second release, and its medians lie inside that release's ranges.

The rest of this section is from the second release. Larkfeed stores its lists of reactions, which the first release's does not. Without them, one node on a small machine wrote 338 B for a record where it
wrote 402 with them, kept 123 B against 157, and loaded 687,000 records/s against 636,000. That is one run each, on the same 50M records. The [journal](layers.md#the-load-measured-again) has more runs.

Without the lists a small store's rows are 112 B a record, and the rest is deleted layers that wait for a compaction.
Most of the peak memory is downloads, which have a budget.

A 2 GB repo is stored 23.6 to 25.5 s after its download, where the target is 30 s, and the node that stores it peaks at 1.0 GB. Three nodes and the simulator shared one small machine, with the network
of `resync-race`, no faults and no limit on the download. In one run of that scenario itself, on seven busy cores and without the lists, other repos' greatest lag was 0.8 s.

## Rate limits

In `stampede`, one of 1,000 hosts has 70% of the repos and allows 50 requests/s. Three nodes of 8 cores run on the large machine. This is one run, which ended with `ok`.

```sh
go run ./cmd/atsim run scenarios/stampede.toml --nodes 3 --cores 8
```

| Measure | Result | The scenario's limit |
|---|---|---|
| Share of the big host's allowance that is used | 101.6% | At least 95% |
| Requests refused | 0.29% | 0.5% |
| Longest that a small host takes beyond 1.1 times what its limit allows | 3.9 s | 10 s |
| Slowest repair | 1.5 s | 5 s |
| Greatest lag | 0.19 s | 5 s |

The share is of the limit's mean rate, and can pass 100% since a window's requests may be spent early.

On the first release, the variants with changing, misadvertised and unstated limits each met the same limits in one run on four small machines.
The nodes needed spare cores for this: on one overloaded machine, small hosts finished 11 to 20 s late and as little as 82% of the allowance was used.

## Chaos

`chaos` kills, pauses, cuts off, wipes and adds nodes, and skews their clocks, at 15,000 commits/s beside a backfill. The nodes and the simulator share the large machine.
This is one run, which ended with `ok`, with no needless fetch and no request refused by a host.

```sh
go run ./cmd/atsim run scenarios/chaos.toml
```

| Measure | Result |
|---|---|
| p99 and greatest lag between faults | 0.04 s, 0.08 s |
| The same during a fault | 3.2 s, 3.4 s |
| Slowest repair | 4.7 s |
| Peak memory of a node | 1.6 GB |

Give it all 32 cores. On 8, the first release's nodes could not carry 15,000 commits/s, fell behind the relay's window, and failed the check by sending differences where single commits were due.

## Backups

One node on a small machine holds 47.7M records, with Larkfeed and without its lists of reactions. Each row is one run of `atmirror backup`, from a warm page cache. The node's reads leave out what its memory held.

| Backup | The file | The node read | Time |
|---|---|---|---|
| Whole, just after 300 purges | 5,279 MB | 5,433 MB | 28 s |
| The changes since, of which there were none | 0.09 MB | 19 MB | 2.7 s |
| The changes after 88,500 commits and 100 more purges | 68 MB | 39 MB | 3.0 s |

Restoring those three took 29 s. By arithmetic, a whole backup of 70 billion records takes 12 hours, and a day of 3,000 commits/s adds about 200 GB.

## Against Tap

Each program gets 8 cores of the large machine, and a client that acks every event on `/channel`. Tap runs on PostgreSQL, which is not made to sync.
The two alternated on the same 400 repos with 2M records, and each rate lasted 20 s. The rates rose by 6,000 up to 54,000 for atmirror, and by 1,000 up to 8,000 for Tap.
tap.md has the commands; add `--repos 400 --active 200 --each 20s`.

| Measure | Target | atmirror | Tap |
|---|---|---|---|
| Highest rate with p99 under 5 s | 8 times Tap's | 48,000 to 54,000 commits/s: **6 to 7.7 times** | 7,000 to 8,000 |
| The same under 1 s | | 48,000 commits/s: 6.9 to 8 times | 6,000 to 7,000 |
| CPU for a commit, up to that rate | 120 µs | **134 to 147 µs** | 1,130 to 1,440 µs |
| Backfill | | 532,000 to 578,000 records/s | 73,000 to 86,000 |
| A load of 10,000 repos of 14 records, from 16 hosts that state no limit | 5 times Tap's rate | 3.3 to 3.4 s: **2.8 to 3.2 times** | 9.3 to 10.4 s |
| The same, from hosts that state a high one | | 2.1 to 2.3 s: **3.4 to 4.6 times** | 7.6 to 9.7 s |

The signature is about 55 µs of a commit, with libsecp256k1 installed. The [journal](commit-cpu.md) has the rest.
The last two rows are from a small machine that also ran the simulator, with `--repos 10000 --max-records 20`. A host that states no limit is asked slowly at first, which alone takes 2.6 s.

## Many active repos

One Larkfeed node shares a small machine with the simulator. It holds 500,000 small repos, and its files are dropped from the page cache five times a second.
The figures are all its CPU for each commit over a minute, sweeps included. The target is 20% more with 500,000 active repos than with 400.

```sh
go run ./cmd/atsim run scenarios/scale/wide.toml   # and narrow.toml; these restart the node, and drop its files once
```

| The node | 400 active repos | 500,000, Zipf-skewed | More |
|---|---|---|---|
| Has been running, at 6,000 commits/s | 439 to 453 µs | 437 to 451 µs | None: within 3% |
| Has just restarted, at 10,000 commits/s; two runs | 389 to 413 µs | 524 to 530 µs | **28 to 35%** |

A leader keeps the states that it has written in memory, so after a restart each repo's first commit reads the disk. In those two runs the node fell up to 25 s behind.

## Small repos

Three nodes of 8 cores run Larkfeed on the large machine, beside 3,000 commits/s. They load 400,000 repos of 7 records on average from 1,000 hosts, so this shows the cost of a repo.

```sh
go run ./cmd/atsim run scenarios/scale/busy.toml
```

| Measure | Result |
|---|---|
| The whole load, with 5 s of finding the repos | 33 to 40 s, or **10,100 to 12,200 repos/s** |
| From its 10th to its 30th second | 11,300 to 16,400 repos/s |
| All nodes' CPU for a repo, with the traffic's | 1.45 to 1.77 ms |
| p99 lag | 0.11 to 0.12 s |
| Peak memory of a node | 1.0 GB |

The two slower runs had busy neighbours. The first release loaded 12,500 to 13,200 repos/s with no traffic, and was not run again.

**The target of 30,000 repos a second is missed.** It leaves 0.8 ms for a repo, and its 35 or more rows on three replicas, its request and its signature take 0.6. The [journal](small-repos.md) has the profile.
Real hosts allow about 1,800 repos a second in all. With 4M repos the first release was up to 9% slower than with 400,000; that size has not been run again.

One node with no app, on a small machine with the simulator, loads the 60,000 repos of `scale/tiny` in 12.0 to 13.0 s. The first release takes 12.9 to 13.4 s.
With repos of real sizes (`scenarios/backfill.toml`, 24M records) it loads 434,000 to 557,000 records/s there, at 7.1 to 8.3 µs of CPU each, and peaks at 2.3 to 2.7 GB.
It then uses about four cores, and the simulator and its checker share the machine.

## The first load

`first-load` has the real network's shape at about 1/400 of its size. A load's floor is the least time that outside limits allow, and the target is 1.1 times that.
Three nodes share a small machine with the simulator.

```sh
go run ./cmd/atsim run scenarios/first-load.toml --cores 0
```

| Scenario | What sets the floor | Time, divided by the floor | Least share of a big host's allowance that is used |
|---|---|---|---|
| `first-load`, three runs | The directory's export, 160 s | 1.02 | |
| `first-load/slow-hosts`, two runs | 90 hosts, 108 s | 1.07 | **94.6 to 94.7%** |
| `first-load/far-host`, two runs | One host that is 200 ms away and allows 2,000 requests/s | 1.04 to 1.05 | 97 to 98% |

The target for the share is 95%. No request of `far-host` was refused. A single node on a busy machine used only **81 to 90%** of that host's allowance.
With only three cores for all of it, `first-load` took 1.13 times its floor.
If each host's accounts lie together in the export, the load takes about 1.4 times the floor (arithmetic).

## Silent losses and lax hosts

Each row is one run on a small machine.

| Scenario | Target | Result |
|---|---|---|
| `quiet/never`: the largest real host, with 1.14M repos and 10 requests/s, loses 200 last commits from a stream that stays busy | 30 minutes, with a tenth of the allowance | All are found within 25 minutes. A listing takes 1,230 s, which is 9.3% of the allowance. |
| `quiet/lax`: 600 repos on lax hosts commit for 150 s | 30 s from the last commit | All match 20.2 s after the traffic ends. None was fetched more than 11 times. |

Sweeping all 46M real repos at that pace takes 38,000 rows/s over the cluster, by arithmetic.

## The store at full size

**These figures are modelled.** The real store holds one shard of its real size, with a 64th of a node's memtables and cache, and without Raft. A read's time is that
shard's times 64, from a warm page cache. Each row is from one run on a small machine, without the packs, which add 80 B to each kind of bytes at any size.
Near 50M records the model [writes up to a tenth less](scale-model.md) than a real node.

```sh
go test ./larkfeed -run '^$' -bench ScaleModel -timeout 30m -scale.records 250e6 -scale.packs=false
```

| Larkfeed's rows | Records on the node | Records/s | The store's CPU for a record | In the log, written to files, and kept | One count | A search for three common words |
|---|---|---|---|---|---|---|
| Without the lists of reactions | 1 billion | 1.44M | 2.3 µs | 36 B, 115 B, 30 B | 6.0 ms | 44 ms |
| | 4 billion | 1.37M | 2.6 µs | 36 B, 149 B, 27 B | 7.6 ms | 51 ms |
| | 16 billion | 1.31M | 2.7 µs | 36 B, 163 B, 25 B | **20 ms** | **142 ms** |
| | The same, after all spare merges | | | | 3.0 ms | 21 ms |
| With them, and `-scale.records 200e6` | 0.8 billion | 1.17M | 3.6 µs | 62 B, 196 B, 50 B | 5.5 ms | 43 ms |
| | 12.8 billion | 1.00M | 4.4 µs | 62 B, 240 B, 42 B | **8.9 ms** | 27 ms |
| | The same, after all spare merges | | | | 4.8 ms | 31 ms |

The rates leave out the wait for the merges that are still due when a load stops, and reads are medians taken after that wait. They depend on how many layers the load happens to leave:
46 in the third row, and 9 in the sixth. Another run left 20 at 16 billion, where a count took 7.4 to 8.0 ms and a search 49 to 64.
*Spare* merges are the slow ones that follow. The targets are 5 ms and 50 ms, so they are **missed after a load and met at rest**.

The rate falls by 9 and 15% from the first row to the last, where the target is at most 20% from 50M. With the packs, a record at that depth costs 360 B of writes and keeps 105 B, or with the lists 460 B and 122 B.

A separate benchmark measures a cold start. With 40M identities and an empty page cache, a store on a small machine answered over 200,000 lookups a second **from its sixth to eighth second on**, and
far fewer before. The command is `go test ./internal/store -run '^$' -bench ColdIdentities`.

## Larkfeed's reads

These go through HTTP to a node with 5M records, on seven busy cores of the large machine. The two builds alternated.

```sh
go test ./larkfeed -run '^$' -bench Interfaces
```

| Request | The second release | The first release |
|---|---|---|
| Counts for one post | **1.1 to 2.2 ms**, and 16 ms in one run of 14 | 0.9 to 2.3 ms, mostly under 1.6 |
| Counts for 100 posts | 7.0 to 12.3 ms | 8.7 to 10.3 ms |
| Search for one word | 2.9 to 4.0 ms | 3.8 to 4.4 ms |
| Search for three common words | 8 to 15 ms | 37 to 60 ms |

## A timeline

An app reads the newest 50 posts of 500 accounts. One node holds 4,000 repos and 3.5M records in 64 shards, on two cores. These are three runs of each.

```sh
go test . -run '^$' -bench Timeline -count 3
```

| Method | Time |
|---|---|
| One `Scan` for each account | 2.6 to 4.4 s |
| One `ScanMany` | 345 to 384 ms |
| One `ScanMany` that names each prefix's DID | **14 to 16 ms** |

## The feed

These are three runs each on the large machine with nothing else on it. History is 14 million records in repos of real sizes, as full JSON, from
one node whose eight cores also run the clients, which only count ops and ack.

| A new consumer's history | Records/s | Time |
|---|---|---|
| Eight parts | **3.5 to 3.7 million** | 4.0 s |
| Eight parts, of a collection that is 1% of the records | 690,000 to 730,000 | 0.20 to 0.22 s |
| Eight parts, of a collection with one record in each repo | | 0.15 to 0.16 s |
| One connection, on an earlier build | 1.2 million | 11.5 to 12.0 s |

**Eight parts miss the target of 5 million records a second.** They keep the cores busy, at about 2 µs a record, and [no step](change-log.md#a-second-try-at-5m) takes over a fifth of that.
The collection comes **18.4 to 19.6 times** faster than everything, where the target is 20. Three quarters of its time would go on even one record a repo.

| 3,000 commits/s beside backfill, on three small machines, one run each | Two consumers | And 1,000 more, each of 1% of the active repos |
|---|---|---|
| Median lag | 36 ms | 41 ms |
| p99 lag | 0.21 s | **0.31 s** |
| Cores used by all nodes | 4.3 | 7.7 |

**The target, no change, is missed.** Each of the 30,000 deliveries a second costs about 0.1 ms, for a message, a cursor and an ack. The thousand connected
just before the traffic began. Of their own commits 2% came over a second late, and seven of them reconnected, which fails the scenario's limit of none. That was on the second release.
On the large machine an earlier build of this version passed `crowd` in three runs of three, with a p99 of **0.39 to 0.91 s** while the thousand connected. The second release has 0.05 to 0.09 s there.

```sh
taskset -c 0-7 go test ./internal/feed -run '^$' -bench History -benchtime 1x
atsim run scenarios/crowd.toml --app atmirror --attach ... # with 4,000 repos and 30 s of traffic, and again with crowd = 0
```

## Export, Jetstream and the sink's workers

One node holds repos of real sizes. For the export, it shares a small machine with the command. For the sink, it shares
the large machine with the sink and PostgreSQL 15 on its default settings.

| Work | Rate | Cost |
|---|---|---|
| `atmirror export` of 4.1M records, six runs on one seed, half of them into memory | **2.0 to 2.5 million records/s** | 1.8 to 2.5 µs of CPU a record in the command and 0.8 to 1.0 in the node; 181 bytes a record |
| A first load of the PostgreSQL sink with 3.3 to 3.6M records, eight workers | **219,000 to 237,000 records/s** | About 4 µs of CPU a record in the sink, on a small machine |
| The same with one worker, and with four, on an earlier build | 104,000 to 130,000, and 232,000 to 248,000 | |
| One Jetstream client replaying a log in memory, one run on three busy cores | 288,000 events/s plain, 64,000 deflated | |

**The export misses its target of 3 million records a second, and the sink its target of 450,000.** The export is bound by CPU. The sink's workers wait for
PostgreSQL's locks on extending the table and on its WAL: on a small machine they loaded 193,000 records/s, and eight bare `COPY`s of the same rows 287,000, in one run each.

```sh
taskset -c 0-7 go test -tags interop ./interop -run '^$' -bench 'Export$' -benchtime 1x
go test -tags interop ./interop -run '^$' -bench SinkWorkers -benchtime 1x
go test ./internal/jetstream -run '^$' -bench Replay
```

## Scale out

Larkfeed runs with 3 replicas on separate machines, and each figure is one run. The simulator's relays and hosts have five more machines, and the checker has one.
A link carried 130 to 230 MB/s within a zone, and about 50 between two.

```sh
atsim relay IP:4001     # once for each relay
atsim run scenarios/billion.toml --address SIM --base-port 5000 --attach A:2480,B:2480,... --relays http://IP:4001,...   # or scale-out/load.toml, scale-out/sustained.toml
```

### A billion records

One run of `scale/customer-billion` had 40M repos on 30,000 hosts, whose limits on `getRepo` were lifted. Forty-three machines of 6 cores held 256 shards, and ten more served the network.
The checker judged every record's path and CID as it came, and at the end every repo's head. **It found no wrong answer, but two limits were missed, so it gave no `ok`.**
That build had no backlinks or rankings, and [a bug](forty-million-repos.md) that slowed the load.

| Measure | Target | Result |
|---|---|---|
| Loading the 37M reachable repos, with 1.19 billion records | | 48 minutes |
| Requests to hosts for each repo | 1.05 | 1.02 |
| Greatest lag at 15,000 commits/s; when a node is killed | 5; 5 s | 0.24; 0.81 s |
| The same when all are killed for 5 s, and start cold | | 10.2 s |
| Identities from one node in the fifth second of that start | 200,000 | **27,000** |
| Lookups of repos that were loaded already | 0 | **2** |
| The last of 200 silent losses on a host of 28M repos, under new leaders | 600 s | 566 s |
| A new consumer of heads, on one connection; on eight | | 150,000; 590,000 repos/s |
| All disks; a node's memory | | 640 GB; 1.9 GB |

### Twelve machines against three

Small machines load about 100M records in 70,000 repos. The four clusters of three were the same twelve machines, side by side.

| Machines | The whole load | While all had work |
|---|---|---|
| Three, four clusters | 117 to 141 s | 520 to 600 repos/s |
| Twelve | 70 s: **1.9 times as fast** | 2,440 repos/s: 4.4 times |

**The target of 3.5 times is missed,** since the last 11% of the repos took twelve machines 45 s. The cause is not confirmed. The checker passed two of the clusters of three, and was stopped before its verdict on the others and on the twelve.

### Commits a second

Twelve small machines with libsecp256k1 read 35 relays, each through one node. The traffic is skewed over 600 repos, in frames of about 5 KB.

| Offered for two minutes | Result |
|---|---|
| 130,000 commits/s | They kept up, with no repair. The slowest commit of each 5 s mostly took 1 to 3 s, and up to 8 s, which includes the checker's own pauses. The run was stopped before its verdict. |
| 160,000 commits/s | They fell over a minute behind, and out of the relays' windows. |

**The target of 200,000 is missed.** Near 150,000 the nodes used 5.4 to 7.1 of their 8 cores, so by arithmetic it would take them all. One relay cannot deliver
such rates: a connection carries about 200 MB/s, or 38,000 commits/s.

### Rebuilding a node

One of three idle nodes is wiped, and receives 1.95 GB. Its sources are held to 83 and 32 MB/s by `--copy-rate`, which stands in for their links. Three runs of `REPOS=6000 scenarios/rebuild.sh` on one 32-core machine
took 17.8 to 18.0 s, which is **95% of those rates.** This version has not been measured on separate machines.

## Measured only on the first release

**The figures in this section come from the first release, or from builds shortly before it, and have not been measured again.**
The store, the feed and failover have been rewritten since, and those builds checked signatures in Go. Read them as a guide to
scale, and repeat a command to get today's figure. The [journal](first-release-figures.md) has every run.

### Other reads

One node with Larkfeed and about 5M records has 8 cores of the large machine. One HTTP client shares those cores, and discards the replies.

```sh
go test ./larkfeed -run '^$' -bench Interfaces
```

| Request | Time |
|---|---|
| `getLatestCommit` | 0.16 to 0.24 ms |
| `getRecord` | 0.3 to 0.4 ms |
| `listRecords`, 100 records | 0.8 to 1.4 ms |
| `listRepos`, 1,000 repos | 3.0 to 5.5 ms |
| `getRepo`, about 45 records | 0.35 to 0.76 ms |
| `getRepo`, 1M records | 0.7 to 1.1 s |
| An account's page, or `/v1/status` | 1.4 to 2.0 ms |

### Repairs and faults

Each row is one run of `atsim run` for each scenario, with the nodes and the simulator on one machine.

| Scenario | Result |
|---|---|
| `resync-race` and its eight variants | While a 2 GB repo is fetched again, other repos' greatest lag is 0.7 to 1.9 s, and a node grows by 727 to 804 MB. |
| `quiet`, `quiet/notices`, `quiet/swapped` | Every repo matches its host within 12 s of the traffic's end, with no needless fetch. |
| `quiet/long-listing` | The lost commits are found in 579 s (594 s in a second run), of the 600 allowed. The listing alone takes 560 s. |

### Cold restart

Three nodes of 8 cores run Larkfeed on the large machine, with 4M small repos. All are killed for 10 s in a burst, and their files are dropped from the page cache.
A virtual disk may still be cached outside the machine. This is one run.

```sh
go run ./cmd/atsim run scenarios/cold-restart.toml
```

| Measure | Result |
|---|---|
| Time until ready | 3.6 s |
| Identity lookups on the slowest node, five seconds later | 815,000 a second |
| Needless lookups and fetches | None |
| Greatest lag of a commit from the outage, or the 30 s after it | 21 s |
| Peak memory of a node | 1.6 GB |

### Seeding

Three nodes on small machines load a host that allows 50 requests/s, from another mirror. That mirror is frozen while 100 commits/s go on, so
part of it is stale. Each row is one run.

```sh
atsim serve scenarios/seeded.toml --hosts 1 --delay 2h   # the same repos, with no limit; mirror it as SEED
atsim run scenarios/seeded.toml --attach ...             # start the nodes with --seed-from SEED and its password
```

| Repos | Time at the host's limit | Time with the seed | Requests to the host |
|---|---|---|---|
| 300,000, of 7 records on average | 6,000 s | 30 s | 1,372 |
| 60,000, of 240 records (`max_records = 1000`) | 1,200 s | 25 s | 703 |

By arithmetic, repos of the real mean size, 1,400 records, would load about 8 times faster than the limit allows.

### Data larger than memory

One node on a small machine runs Larkfeed, with two consumers and two readers. A cgroup holds it and its page cache to 1,500 MiB.
The hosts' limits pace the backfill, so its rate says nothing of the store's, and the stream brings 1,500 commits/s for 30 minutes.

```sh
# capped: a script that joins the cgroup and runs `larkfeed "$@"`, with no other setting
atsim run scenarios/outgrow.toml --cores 0 --bin ./capped
```

In one run the node stored 107M records in 18.1 GB, which is 11.5 times its memory. Its resident size peaked at 1.02 GB, p99 lag was
0.57 s, and all 155,000 reads were answered rightly.

## The verifier

These were measured on the first release, on one core of a shared, busy AMD EPYC machine with Go 1.26. Each is the range of three runs.

```sh
go test ./internal/atp ./internal/verify/... -run '^$' -bench . -cpu 1
```

| Work | Cost |
|---|---|
| `Peek` | 0.09-0.12 µs |
| Commit frame of 5.4 KB, all but the signature | 17-21 µs, 4 allocations |
| The same through indigo | 122-183 µs, 898 allocations |
| K-256 signature, in Go / with libsecp256k1 | 105-110 / 43-45 µs |
| P-256 signature | 63-74 µs |
| Export of 40 records, shuffled | 1.1-1.5M records/s, 7 allocations |
| Export of 1,300 records, shuffled | 1.3-1.6M records/s, 21 allocations |
| Export of 40,000 records, shuffled | 0.9-1.0M records/s |
| Export of 1M records through the file: nearly in order / shuffled | 0.36-0.62M / 0.22-0.25M records/s |
| Rebuilding a root | 3.0-3.6M records/s |
| A like as JSON | 0.19-0.23 µs |

A 2 GB export of 6M records takes 139 MB of heap with 1 MB of its blocks in memory. It verifies in 15 s nearly in order
and in 31 s shuffled, with the file in the page cache (one run each):

```sh
go test ./internal/verify -run MemoryIsBounded -v -records 6000000 -window 200    # or -window 6000000
```

## The stream reader

Three nodes of 8 cores ran Larkfeed at 15,000 commits/s, with 100,000 active repos, 70% of them on one host, and 3.2 KB frames. Each row is one run
of `atsim run scenarios/relay/NAME.toml` on a 32-core AMD EPYC, and gives the worst host. No repo was fetched in these spans, and no request was refused.

| Scenario | Fault | Its first commit took | Those sent after that was seen |
|---|---|---|---|
| `dropped-host` | The relay drops the big host | 2.3 s | 0.47 s |
| | It drops 200 quiet hosts | 56 s | 0.38 s |
| `down`, cut to 80 s | The only relay of 1,000 hosts is down | 5.0 s | 0.36 s |
| `many-hosts` | The same with 3,000 hosts | 8.9 s | 0.47 s |
| | A node is killed meanwhile | 2.6 s | 2.4 s |

The next were measured on the first release, on 8 cores of a shared AMD EPYC virtual machine, over loopback, with 5.5 KB frames and 64 shards.
CPU covers everything from the socket to the leaders' batches. Ranges are of three runs.

| Load | Node leads all shards | Node holds a quarter |
|---|---|---|
| 15,000 frames/s, one write for each | 21-22 µs a frame | 11 µs a frame |
| As fast as one sender can write | 255,000-318,000 frames/s, 3.5-3.9 µs each | 301,000-324,000 frames/s, 2.2-2.3 µs each |

A stream of over 2.4 MB/s is dealt out every 40 ms, so that many commits share each entry, packet and sync. A commit then waits 10 to 50 ms for its entry to close.

```sh
go test ./internal/firehose -run '^$' -bench Live/rate=15000 -benchtime 45000x -cpu 8
go test ./internal/firehose -run '^$' -bench Live/rate=0 -benchtime 500000x -cpu 8
```

## The host scheduler

These are from a shared AMD EPYC machine. The cost of dispatching was measured only on the first release.

| Measure | Result | Command |
|---|---|---|
| Dispatching a job, 300 hosts and 4M queued repos | 3.8-4.2 µs | `go test ./internal/hosts/dispatch -run xx -bench . -benchtime 2000000x -cpu 4` |
| The same, 30,000 hosts and 40M queued repos | 4.5 µs, 89 MB | the same |
| One node loading from a host 200 ms away that allows 2,000 requests/s; three shared cores, one run | 1,940 repos/s | `atsim serve`, with `limit = 2000, window = "1s", latency = "200ms"` and repos of one record |

performance.md has the use of a big host's allowance. Without headers, a host with one-second windows that
also sends `Retry-After` is used to about 91% in the first three minutes, and 95% over twenty.

## Listings of 30,000 hosts

One run of `go run ./cmd/atsim run scenarios/scale/hosts.toml` on 32 AMD EPYC cores: 30,000 hosts, two thirds of them dead, 200,000 repos,
3,000 commits/s, and three nodes of 8 cores. The largest host sets no limit on `getRepo`.

| Measure | Target | Result |
|---|---|---|
| Loading every reachable repo | 90 s | 34 s |
| Greatest lag when a node is killed | 1 s | 0.32 s |
| Ready after all nodes restart | 5 s | 1.4 s |
| A healthy host's repair, while others hang | 1 s | 0.68 s |
| The last of 1,000 silent losses repaired | 600 s | 58 s |
| A node's memory | 1.5 GB | 1.1 GB |
| Idle CPU of all nodes, with the checker still reading | 1 core | **1.46** |
| Requests for each repo loaded | 1.05 | **1.18**: two pages for each live host, and two tries at each that hangs |

In one run of each, loading took 1.04 requests a repo in `scale/customer-rehearsal` and 1.02 in `burst/wide-all-active`. A slower load takes more, as listings and questions go on meanwhile.

## Many small repos

One run of each on nine shared AMD EPYC cores, simulator included, with 30,000 hosts whose limits on `getRepo` were lifted. Bursts were of 3,000 commits/s, a fifth of the usual.
A larger run had 40M repos.

```sh
go run ./cmd/atsim run scenarios/scale/customer-small.toml
go run ./cmd/atsim run FILE --nodes 1 --gomaxprocs 8 --skip kill   # FILE extends that one, with 6M repos
```

| Measure | Target | 2M repos, three nodes | 6M, one node |
|---|---|---|---|
| The checker's verdict | `ok` | `ok` | `ok` |
| CPU for one of the last repos, and against the cheapest stretch | 1.3 times | 0.64 ms; 1.0 | 0.54 ms; 1.05 |
| Bytes written likewise | 2 times | 20 KB; 1.0 | 6.6 KB; 1.02 |
| Requests for each repo | 1.05 | 1.04 | 1.02 |
| Identities in the fifth second of a cold restart | 40,000 | 96,000 | 564,000 |
| Greatest lag then, with the outage | | 12 s | 15 s |

## Folding

A commit writes rows. Every 2,048 ops, or every 64th of a large repo's size, the leader folds them into those packs that have
16 or more rows on them. The scrub folds all the rows of a repo that has 16 or more. Commits do not wait for a fold, and it yields as backfill does.

| Layout | Disk for a record | Reading one record | Checking a repo, for each record |
|---|---|---|---|
| Packs, as fetched | 78 B | 30-42 µs | 1.0-1.2 µs |
| Rows | 131 B | 9-10 µs | 1.1-1.3 µs |
| Rows, folded 512 at a time | 78 B | 34-36 µs | 0.9-1.1 µs |

Folding every row costs about 15 µs and 160 B of log for each record created. These were measured on the first release, with 200 simulated repos after
compaction, from a warm cache; reads have three runs each, on two cores of a shared AMD EPYC:
`go test ./internal/store -run - -bench Layouts -count 3 -cpu 2`.

## Coordination

These were measured on the first release, which waited out a killed process as it did a lost machine. They show the cost of coordination alone: nodes in one process, with in-memory disks and next to no data, over loopback. The
machine, a 32-core AMD EPYC, was shared and had a load average of 70 to 80.

| One node of three, 64 shards | Slowest write | Balanced again after its return |
|---|---|---|
| is stopped gracefully | 42 ms | 2.6 s |
| is killed | 1.1 s | 2.6 s |
| is cut off | 1.5 s | 2.4 s |
| is killed and wiped | 1.1 s | 5.1 s, plus the time to copy its data |

Each is the worst of three, from `go test ./internal/cluster -run '^$' -bench Faults -benchtime 3x`.

| Cluster | Created and balanced in | Idle CPU, all nodes |
|---|---|---|
| 3 nodes, 64 shards | 1.3 s | 0.05 to 0.06 cores |
| 64 nodes, 256 shards | 5.1 to 7.3 s | 0.8 to 1.2 cores |

Each is the range of three, from `go test ./internal/cluster -run '^$' -bench Idle -benchtime 1x -count 3`.

The whole program costs more. One `atsim run` had 64 Larkfeed processes with 256 shards, two feed consumers and the simulator on one
8-core virtual machine. The nodes took 4.8 to 5.0 cores idle, and 6.9 to 7.2 at 1,000 commits/s, with a p99 lag of 0.45 s in the worst 10 s.
The largest had 348 MB, a killed one was ready 0.8 s after its start, and the checker passed.

## The PostgreSQL sink

Creates are loaded by `COPY`; updates and deletes take one statement a batch. performance.md compares
numbers of workers. These are the first release's rates with one, from a new sink's start
until it has all that one node holds, beside a bare `COPY` of the same rows into the same table. They were taken on a busy,
shared 32-core AMD EPYC machine, with PostgreSQL 15 on its default settings.

| Input | Sink, two runs | Bare `COPY`, one run |
|---|---|---|
| 100 small repos, 11,000 records | 0.3 s in all | 0.04 s |
| 20,000 repos of up to 10 records | 85,000-136,000 records/s | 166,000 |
| 1,000 repos of real sizes, 3.4 million records | 146,000-150,000 | 149,000 |
| One repo of 2 million records | 130,000-133,000 | 189,000 |

Loading a repo of 800,000 records took 109 MB of memory with `GOGC=100`. The program's
own setting adds about 200 MB.

```sh
go test -tags interop ./interop -run '^$' -bench 'Sink$' -benchtime 1x
```

## Backups in a bucket, and recovery

`REPOS=8000 scenarios/backup.sh` puts six Larkfeed nodes, with four cores each, and SeaweedFS on one 32-core AMD EPYC. They share its disk, with a warm page cache. Each range is of three runs.

| Measure | Result |
|---|---|
| A whole backup of 2.3 GB | 3.7 to 4.0 s |
| Its restore on six nodes, with three copies | 7.3 to 8.4 s |
| p99 lag in the worst 10 s, on three nodes of eight cores at 15,000 commits/s, while one whole backup follows another (`LAG=1`, one run) | 0.21 s |

`go run ./scenarios/lostshard -nodes N DIR` kills the three nodes of one shard on that machine, at 15,000 commits/s over 20,000 repos, and recovers from the hosts 15 s later. Lag is at a consumer of the whole feed.

| Nodes | Of 64 shards, those without a copy and without a majority | Greatest lag in the others | From the order until all are whole |
|---|---|---|---|
| 9 | 7 and 14 | 2.0 to 3.4 s | 21 to 34 s |
| 33 | 2 and 3 | 1.1 to 1.2 s | 38 to 42 s |

## Backlinks

A link takes 40 bytes on each replica, and a simulated record has 1.2 links. That is [by model](backlinks.md) at a billion records.
Three nodes of 8 cores loaded 900,000 to 950,000 records a second with the flag, about as many as with Larkfeed.

| Through HTTP, 64 shards | A list of 10 links | Of 10 million |
|---|---|---|
| The count | 1.4 ms | 3.3 ms |
| A page of up to 100 records | 3.2 ms | 7.0 ms |
| A page of up to 100 accounts | 2.3 ms | 5.6 ms |
| One account's records | 0.7 ms | 1.2 ms |

A commit that replaces one link can be read after 10 ms, one with 1,000 after 13 ms, and one with 100,000 after 2.3 s. These are medians of three runs of `go test ./backlinks -run '^$' -bench .`, on 20 cores for reads and 4 for commits.

## The simulator

Each figure is from one run on a shared AMD EPYC: `go test ./sim/... -run - -bench NAME -cpu 1`.

| Benchmark | Result on one core |
|---|---|
| `Export` | 1.6 µs to make a record of an export |
| `Judge/backfill` | 1.9 µs to check a record on the feed |
| `DirectoryExport` | 28,000 operations/s |
| `Listing` | 900 pages/s |
| `Memory` | 190 bytes of heap for a loaded repo with two consumers, when one in 40 is active |

By arithmetic, 40M repos take 7.6 GB. Each commit adds about 330 bytes, the replay window 2 GiB, and exports under way up to 2 GiB.
Go's collector can double that, so set `GOMEMLIMIT` on a small machine.

The simulator's own lateness counts against the mirror. At 15,000 commits/s on 8 cores, `simulator_late_p99_s` is 6 ms in `zones` (median of six runs),
and 27 ms in the first 35 s of `burst/wide` (median of three), where exports fill those cores.

## The audit

Each row is one run of `drill` at 15,000 commits a second, on a 32-core AMD EPYC virtual machine whose host had other tenants. No record or count was wrong in any.

| Timeline, seed and commit | Longest lag where 5 s is promised | A consumer, behind the first client | Verdict |
|---|---|---|---|
| `gray` with faults of 15 s in steps of 30 s, 70101, ab74daad | 4.96 s | 4.8 s | Passed |
| `faults --steps healthy,power,cut`, 70102, ab74daad | **7.5 s**, in the growth | **15.8 s**, in the backfill that follows the traffic | **Failed** |
| `faults --steps healthy`, 70106, ae8726f8 | 3.8 s, in the growth | **13.8 s** for one change, in that backfill | **Failed** |
| `gap`, 70107, ae8726f8 | 1.3 s | 2.8 s | **Failed**: one deleted account was not yet purged |

All had `--record=--settle=120s`, where the promise allows ten minutes. With those, `gap` at 993ec73 purged that account after 306 s, which is the wait at a silent directory. That run **failed** its limits of time, on cores that other work had filled. The whole of `faults`, `procedures` and `chain` have not run at this load on this version.

With `--cores 2 --record=--rate=700 --record=--repos=5000` on five nearly full cores, `gap` and `chain` passed. `procedures` **failed**: eight commits and two returning accounts took up to 5.9 s.

On separate machines the timelines last ran at 3a98127. There `gap` and `chain` passed. `faults` and `procedures` failed limits of time, with commits up to 6.7 s late and a consumer up to 13 s behind.
[The journal](independent-check.md) has every run.

## Rankings

| Zipf-skewed additions, in 64 shards | To make a top 100 | A call |
|---|---|---|
| 10,000 | 14 to 22 ms | 6 to 10 µs |
| 1 million | 0.28 to 0.36 s | 5 to 9 µs |
| 30 million | 3.0 to 3.9 s | 7 to 9 µs |

These are three runs of `go test . -run '^$' -bench Top` on 8 cores. By arithmetic, ranking 3 billion follows takes under 6 minutes, and beside one other ranking trails by up to two hours.

## Replication

A wiped node of three, with 24 to 25M records of Larkfeed and no traffic, had all its votes after 5.6 to 7.3 s: 370 to 489 MB/s, for 22 to 31 s of its CPU.
That is three runs of `REPOS=12000 scenarios/rebuild.sh`, with eight cores a node on one AMD EPYC virtual machine. Separate machines are bound by their links.
`scenarios/rebuild.toml` rebuilds a node under traffic and backfill, with the times of the full size in proportion.

About 7.7 KB cross zones for each commit of 5.3 KB, with six nodes in three zones (`scenarios/zones/bytes.toml`, one run). The metric `cross_zone_bytes_total` counts yours.

## The fourth release against the third

The third release ran in turn with the fourth, and both had that release's Larkfeed. CPU is summed over all nodes, and bytes are those of one.

| Measure | Fourth release | Third release | Target |
|---|---|---|---|
| Records loaded a second | 945,000 to 1,085,000 | 685,000 to 784,000 | Twice as many |
| CPU for a record | 12.1 to 14.1 µs | 18.3 to 22.1 µs | Half |
| Bytes written for a record | 316 to 318 | 407 to 432 | 0.6 times |
| Bytes kept, as the load ends | 148 to 151 | 171 to 183 | 0.8 times |
| A node's peak memory in the load | 2.1 to 2.2 GB | 2.0 to 2.1 GB | |
| CPU for a live commit | 282 to 316 µs | 394 to 524 µs | Half |
| CPU for loading a small repo | 0.86 to 0.90 ms | 1.27 to 1.43 ms | Half |

Each of these targets was missed.
