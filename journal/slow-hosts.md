# Slow hosts

## The problem

Every request had 30 s for its headers, so an export that took 45 s to begin never loaded. Each node opened up to 64 downloads before it looked at their speed, so a host with one
worker of 1.5 s had 41 open, and built 166 exports for 100 repos. Listings, status questions and lookups had the same 30 s. Five stories in `virtual.TestASlowServerIsNotADeadOne` failed.

Work is repeated only when somebody gives up: we, the host's proxy, or a leader that dies. So waits must be long enough, and queues at the host short enough.

## Where the estimate lives

| Option | Verdict |
|---|---|
| At each node, as the dispatcher had it | Not built. It needs no new message, but nine nodes have at least nine open, and the dispatcher sees no listing or question. |
| At the owner, from the reports that it had | Not built. Those are sent at the headers, so a host that is slow in its bodies looks idle. Sending them later would blind the rate limit. |
| **At the owner, with a second report at the end of the body** | Kept, as `budget/speed.go`. The window is one more condition on a permit, so order of urgency and failover came free. |

Nodes state how many requests they have open as totals, so a new owner knows them at once. Only the longest silence is saved, rounded to a power of two.
Before cluster version 7 the messages have no room for this, and a node keeps to 32 downloads a host.

The state is about hosts, and none is about an account: hiding, erasure and a partial load do nothing to it. A backup carries it with the budgets, and without it a host is learnt again.

## The window

A request that took T with n open cost the host T/n. The window is a target divided by that cost, and the target is 2 s or twice what a request takes alone.
The earlier rule compared each download with the fastest. That cannot go below a fixed window, because exports differ a thousandfold in size and most would count as late.

Three nodes against modelled hosts, in virtual time (`permit/speed_test.go`):

| Host | Time, and the least possible | Built | Most open |
|---|---|---|---|
| One worker, 1.5 s | 152 s, 150 s | 100 of 100 | 5 |
| One worker, 10 s, a new owner every 37 s | 502 s, 500 s | 50 of 50 | 6 |
| One worker, 100 s | 2,002 s, 2,000 s | 20 of 20 | 4 |
| One worker, 25 s, behind a proxy that gives up at 60 s | 2,642 s, 2,625 s | 105 of 100 | 4 |
| Eight workers, 3 s, log-normal | 655 s, 621 s | 1,000 of 1,000 | 36 |
| Any number, 45 s each | 458 s, 45 s | 1,000 of 1,000 | 442 |
| Any number, 200 ms away | 13 s | 20,000 of 20,000 | 2,062 |

The sixth row is the price: nothing but trying shows that a host works in parallel, and each try takes one round of 45 s.

At first a new owner took any early sample for the time alone. Those had queued, so each failover raised the target, and the second row had 12 open.

## How long to wait

The simulator's hanging hosts lose a request for good, so each longer wait is paid for in full after the host is back. Three rules failed on that:

| First rule | What happened | Now |
|---|---|---|
| Four times longer after each timeout | Four stalled downloads running took over ten minutes, which broke an existing test. | Longer only after 1, 4, 16... timeouts, counted for the route and for the account |
| A trickle earns time as silence does | In `stampede`, two repos were still missing 245 s after the trickle had ended. | A trickle has its own count, and earns time from the fourth try |
| Two minutes for each first export, and as much for each ahead of it | Three repos were still missing 160 s after their host had stopped hanging. | Only a host that has replied lately gets time for those ahead, and one that hangs gets 30 s. One minute for a host that had not replied repeated an export of 100 s. |

A fourth counted patience from the permit, and so blamed the host for a node that had frozen. It counts from the request's last byte.

A hanging host now holds a socket for 2 minutes on its second try. The pools still cut it off when another needs the slot. They used to cut slow hosts too, so those that have replied lately may keep half of a pool.

## Rate limits that were learnt too low

`real-network` has hosts with a hidden count and three pages of listing. One was loaded at 12.8 requests a second in one run, and at 4 in another, where 20 were allowed. Both were taken for an overstated limit, which is tested only after 1,000 requests.

| Cause | Share of the allowance in the model, before and after |
|---|---|
| A listing was first to find the host open again, which counted as evidence against a hidden count | 57%, 95% |
| The listing's ledger had begun afresh and seen no reply since, so no hidden count was considered | 20%, over 85% at every phase |
| Replies that the first refusal overtook were not counted, and of two routes' counts the lower was kept | From 45%, over 90% |
| A limit far below what the host had served was believed as long as any other | 93.7%, 99.6% after 100 s |

I first blamed the second on the phase of the windows, and a rule for that changed nothing.

Slow replies also showed a way over a stated limit. A connection to a host's stream states no count, and a slower reply from before it then erased its charge. So it did for a request that was given up.
Seed 233 of `virtual.TestRealNetworkSeeds` failed 9 runs of 12 before, and 1 of 10 after. That one is a single refusal 2.8 s after a node was killed with three exports open, and its cause was not found.

## On the real programs

One run each, on four cores that other work shared.

| Case | Result |
|---|---|
| One export of 45 s | Loaded; it never was before |
| 100 repos, one worker of 1.5 s | 100 exports and 4 open, against 166 and 41 |
| `real-network`, without its faults of records and keys | 1.15 times the least time, 1.75% repeated, 0.47% refused |
| The same with seed 7101 | 1.28. Shards that had finished a host asked it about DIDs that only the directory names, while others still loaded. Not fixed. |
| `scale/hosts` at a fifth of its size and sockets | Every limit kept. The load took 38 s against the last release's 28 s, which was not explained. |

## What remains

- A reply that needs over eight minutes to begin never comes, unless the host has worked up to that. Nor does a body that falls eight minutes behind 512 bytes a second.
- A quick host that turns slow costs one try for each request that is open then, unless it answers some of them within 30 s.
- A lookup's first try still has 30 s in all, since it keeps one of few workers. Handles get 5 s, and a relay's status 15 s.
- A round of questions still sizes its own queue by its fastest answer. Without that it asked 594 questions where its test wants 1,000.

## Three parts

One type had made requests, kept permits and deputies, and crawled. The first two are now `hosts/client` and `hosts/limiter`, and neither imports the crawler.
The crawler kept the name `hosts`, as about 40 files import it. The split did not shorten the code: 11,373 lines became about 12,000, of which the estimate and its messages are about 450.
Most of the rest is rules for limiters that hosts really have, each with a test. Leasing hosts to nodes apart from shards would delete the deputies, about 600 lines, and was not tried.
