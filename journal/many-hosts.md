# Listings for 30,000 hosts

Three nodes worked with 3,000 hosts and collapsed with 30,000: 463,000 goroutines on a node, and nothing loaded in 109 s. Every listing, even
of a dead host, began and ended a *pass* in every shard. That is 1.9M calls to begin with, each waiting in `Lead.Confirm`, where every answer woke all of them.

## First, bounds

| Change | By itself |
|---|---|
| 16 passes begun or ended at once (879e601, since removed) | No collapse, but 12% of `scale/hosts` loaded after 100 s, and 3 to 7.5 cores when idle |
| Callers of one lead share a round of probes, if none of its probes has gone | `BenchmarkConfirm`, one run on four shared cores: 100,000 calls at once took 418 ms for 611; one took 24 µs for 18, and 64 took 0.82 ms for 0.55 |
| A node runs 8,192 handlers of a method, divided among the shards | Not measured. The excess waits at its caller. |

I expected far more of the shared round. The number of calls was the trouble, and not the way that they waited. Letting a caller wait for the *next* round
would have been simpler, and costs a read up to two more round trips. A limit on gRPC streams would have blocked pings too, and let one stuck shard take all.

## Who remembers what was listed

A pass existed to find the repos that a listing leaves out. Only the last of these was built.

| Way | Verdict |
|---|---|
| Send the ends of many passes to each node in one call | Each node still seeks each host in each shard. |
| Shards note when each repo was last listed | Needs no beginning, but dies with any shard's leader. |
| Save counts of hash buckets with the listing's progress | Survives everything, but one deletion among 28M costs about 200 questions (arithmetic). |
| Shards answer a page with their repos' IDs, and the owner hands the bitmaps back at the end | Shards keep nothing, so their failovers cost nothing. About 5 MB for 40M repos. |

The end must also reach a shard whose only repo has vanished. So shards tell the owner when they first name a host, each new leader tells it again,
and the owner saves the set. That also fills it in for older data.

The bitmaps die with the owner. A new one used to finish the inherited listing and then make a whole one, which for the 560 s host is too late. It now begins again, with
the ranges cut where they stand. My first try left a page unread for 947 s: the extra short range made the ranges look uneven, and they were cut anew.
Evenness now asks only whether enough ranges last until the end. Owners that each last less than one listing still put an absence off; saving the bitmaps would cost 125 KB/s for ever.

That price was paid later, since the absence could be put off for ever, and the stream writes a hundred times as much. Whole bitmaps cannot be saved often enough: at 5 MB each 30 s,
a new owner repeats up to 30 of the 40 spare seconds. So each save of a listing's progress adds a row with only the repos shown since the last. A large save is not atomic,
so each row names its listing, and a new owner that misses one begins again as before. On the made-up clock, a listing of 560 s under six owners found a vanished account within 590 s. Before, it was not found.
The loss is that a new owner no longer begins a fresh listing, so an account that vanishes in a long silence takes up to two listings with a failover as without.
Comparing each stretch of a listing with the same stretch of the last would bring that to one. It was not built: where rows shift, it accuses repos by the thousand.

## Questions

Hosts that list every account as active were asked by marking parts of their repos in every shard. Each question cost two writes and stood among the repairs, and five
mechanisms had grown to keep the parts small. Now the owner walks the loaded repos and asks by itself, and only an odd answer goes to the shard. A failing listing gets the same walk.

- Slowing down whenever the host was busy *at that moment* missed ten minutes on a host that committed every other second. Any pause in 15 s now counts as quiet.
- With several questions in flight, each found out again that a method was missing. A host with none failed its test about one run in eight; 25 of 25 pass with one at a time.
- Awaiting only four seconds of the round's pace made a host that takes a minute to answer five times slower to get round. Always allowing 64 let them queue for permits, and brought the previous fault back. It is now four seconds of the allowance.

## Timers and lines

Every host was looked at five times a second. Hosts are now on a heap, and work that is due waits in one of six lines, so that dead domains hold up nobody.
The lines were first reservations of a rate limiter. Those outlive a lost lead, so leads that came and went would have put off every start. And a new owner that capped
all due times at two minutes shuffled 3,000 small hosts, of which one waited 591 s.

## A new leader's first sweep

One shard of 600,000 states in a store in memory, one run, CPU for each row: 16.1 µs by single reads, 0.8 µs once known, and 2.2 µs to learn it by a scan.
The scan begins once listings have needed 1/128 of the shard, so a failover by itself reads nothing. It was not measured at 40M.

A first listing is read eight pages ahead of its delivery. On the made-up clock, 100 pages of 100 ms that take 500 ms to deliver need under 12 s, where in series they would need 60.

## Figures

`scale/hosts` at 94806b0, three runs on 32 quiet cores. These include the changes to permits and slots of the same day.

| Measure | Target | Runs |
|---|---|---|
| Load | 90 s | 27, 27, 36 |
| Greatest lag after a kill | 1 s | 0.32, 0.36, 0.44 |
| Ready after all restart | 5 s | 1.1, 1.5, 1.0 |
| A healthy host's repair | 1 s | 0.66, 0.67, 0.67 |
| A silent loss | 600 s | 57, 55, 57 |
| A node's memory | 1.5 GB | 1.06, 1.06, 1.11 |
| Idle cores | 1 | **2.09, 2.06, 1.98** |

On 11 cores shared with other work, three runs of earlier commits loaded in 165, 75 and 63 s, with lags of 2.3, 0.6 and 1.3 s after the kill.

**Idle CPU misses its target.** The scenario measures a minute after the stream stops, with the checker still reading. With only its feed connected, on four shared cores, nine
minutes took 1.35 to 1.63 cores, whether hosts got 60 or 220 requests a second. So fewer requests, which had brought 4.0 down to 3.0 on the 11 cores, will not close the gap. The profile is flat,
and mostly messages between nodes. A trace of one node showed, each second, 1,230 wake-ups of Raft groups, 90 read barriers (an idle feed makes one for each shard), 79 syncs, and 209 polls by `apps.Build`.
Saving the ends of rounds together should remove most of the syncs, and was not measured by itself. The feed's barriers are the next thing to try.

A later trace counted 18,300 waits and starts of goroutines a second on an idle node. Each routine request had its own three messages to a desk and often its own renewal of the lease.
Now such requests begin together every 2 s, a host that is down is turned away with no lease, and a broker no longer reports permits that the desk has just granted. Calls to desks fell from 217 to 71 a second on a node,
and three nodes on three cores from 1.61 to 1.49 cores. On 32 cores, with the polls of `apps.Build` gone too, the scenario fell from 1.85 to 1.46, in one run of each.
I had expected more. With only four hosts the same three nodes take 0.84 cores under the checker, and 0.69 without its two readers, so hosts alone cannot close the gap.

**Requests miss their target where every host lists all accounts as active.** For 125,000 repos, `burst/wide-all-active` made 161,830 requests in one run, as many as before: 1.29 a repo.
`burst/wide`, where 7.6% are inactive and no host needs questions, made 127,800 to 129,500 in three: 1.03 for each listed repo, and 1.11 for each active one.
By arithmetic the difference is one round at 350 questions a second, in the 80 s between the end of the load and the end of the run; requests were not counted by method.
Finding a silent takedown on such a host in ten minutes costs a request for each repo in every round, so questions could be made cheap and harmless, but not fewer.
Starting the first round two minutes after the load, and not after the owner began, would lower this run's count and save almost nothing in the long run.
[requests-per-repo.md](requests-per-repo.md) has what was done later.
