# Scale out past one connection: several relays, each with its own reader

This follows [scale-out.md](scale-out.md), which ended at 38,000 commits/s: all that one relay connection carried.
150,000 real frames a second are 780 MB/s, more than any one machine's link here. So the stream has to come in parts.

## What several relays did before

`--relay` could be repeated, and cursors, loss detection and host discovery were already for each source. Reading the code found four faults.

| Fault | Now |
|---|---|
| The leader of the last shard read *every* relay | Relays are dealt out over the members |
| Each source had a ring of its own, so a reader of 20 big hosts could hold 10 GB | A node's rings share one cap |
| "The stream is merely late" was judged from the last commit of any source. A timely relay hid a late one, and a sweep would fetch what was on its way. | Also judged for the repo's own host |
| The alert needed every relay to be down | `RelayDown` warns of one |

A loss on any relay still sweeps every host. Sweeping only that relay's hosts would need a map that can be stale, and a wrong map loses data.

## Who reads which relay

| Option | Verdict |
|---|---|
| Relay *i* goes to the leader of some shard *f(i)* | Not built. It needs no new mechanism, but leaders fall where they fall: of 12 relays on 12 nodes, some node would usually get three. |
| The controller assigns readers in the layout | Not built. Failover would wait for the controller, and for its election if it was the reader. |
| Relay *i* goes to member *i* mod *n*, or the next that answers a roll call | Built. Nothing is agreed or stored. A wrong choice was already harmless: two readers cost bandwidth, and none makes nodes read for themselves. |

## The simulator

One machine could neither make nor send the frames, and the checker needs the whole truth in one place.
Splitting the checker would have meant a second implementation of its sums and windows. Shipping the history to it would have made its verdict race the mirror's feed.
But a commit follows from the seed and its scheduled time. So `atsim relay` processes make the frames, and the judge makes the same commits again:
lazily, when an account is looked at, and with no hashing of the tree until a head is asked for. The truth is then a function of the clock and cannot be late.
The price is that such a network has no faults of its own. The checker's rules did not change.

## The measurements

The final figures are in docs/performance.md. The way there, on 12 machines with 24 relays, one run each:

| Run | Result | What we took from it |
|---|---|---|
| Ramp from 60,000 to 150,000, with a third of the relays on the judge's machine | Lag 6.3 s, failed. The nodes' own counters passed 120,000/s while the judge saw 65,000. | The judge's machine was at 7.5 cores. It got a machine to itself. |
| 90,000, frames gathered for 10 ms | 0.43 s, ok; 572 µs a commit | 24 sources by 64 shards leave under one frame a round, so frames crossed between nodes one by one. |
| 90,000, gathered for 40 ms | Slowest commit 0.47 s; 526 µs; stopped before the verdict | The round now grows with the number of sources. One relay keeps 10 ms. |

The relays' machines spent 6 cores on 45,000 frames a second, more than half of it in the kernel. Remote relays now write every 4 ms, which counts in the lag.
We also touched 7 to 9 GB of each virtual machine's memory before the first run, since first touches had made the simulator late before.
Other changes of the same day made commits cheaper and overload calmer, so the step from 526 µs to 390 µs is not this work's alone. Batches also grow with the rate.

We had expected routing's copies or Raft's traffic to be the next limit. With reading the relays they are an eighth of the profile. The limit is uneven load: the busiest
of 12 nodes led 1.27 times the mean. Five or six leads a node explain 1.125, and the rest is which hot repos share a shard. It also makes the limit depend on the seed:
9 machines passed at 115,000, and fell further behind at 120,000 than at 130,000.

Machines were scarce. That is why there is one run a rate, and 9 machines in place of 6. One run with a killed node has no verdict, since our script left the node down and the final reads ask every node.

On one machine, the small `chaos`, `accounts` and `quiet` scenarios passed with 5 nodes and 3 relays, on three seeds each. `accounts` has migrations.

## Leads by traffic: built, and taken out

Commit 9f9c5f5 has it. The controller kept a 10 s average of each shard's events, frozen around faults, and moved a lead when its node had 1.5 times that shard's weight more to do.

| A model of 12 nodes at 150,000/s: the busiest node's traffic over the mean, median of 20 seeds | By number | Single moves | With swaps |
|---|---|---|---|
| 64 shards, 600 busy repos | 1.38 | 1.13 | 1.09 |
| 256 shards, 600 busy repos | 1.35 | 1.15 | |
| 64 shards, 200,000 busy repos | 1.18 | 1.09 | 1.08 |

So more shards would not help, and single moves promised a fifth more rate. With a fixed margin, noise moved a lead about every two minutes; a margin in proportion to the shard's weight stopped that, and gave 1.16.

We then ran 12 real nodes of 2 cores on one 32-core machine, with 12 relays and 26,000 commits/s, old and new in turn. All six runs passed the checker.

| Seed | Busiest node's commits over the mean: old, new | Its CPU in % of a core: old, new |
|---|---|---|
| 6111 | 1.43, 1.27 | 146, 146 |
| 6112 | 1.19, 1.17 | 148, 150 |
| 6113 | 1.19, 1.18 | 150, 140 |

The busiest node by CPU, at 1.13 to 1.20 times the mean, was often not the one that led most. Reading a busy relay and serving the feed are our guesses for the rest. No gain showed beyond the old build's range,
and each move aborts that shard's downloads, so we reverted it. Nodes of 8 cores spend more of their time on leading, and it may pay there; we had no machines left to try.

## The runs that had failed the checker

Two ramps in the first round ended with "snapshot folds commits that the stream brought intact", and their logs were not kept. We repeated the shape on one
shared machine: three nodes of one thread, offered 20,000 commits/s for 15 s, about three times what they could apply.

| Relay's window | Runs | Result |
|---|---|---|
| 1.5 GB, the whole run | 1 | 25 s of lag, no snapshot, `ok` |
| 400 MB, as in those ramps | 8 | The nodes log that the relay resumed later than asked, and repair by snapshots |

So the frames were truly gone, and a snapshot is the right answer. The checker does not excuse a window that an overloaded mirror has outrun, and we left it so.
Four of the eight converged, and the three of them that ran to a verdict gave that same complaint. Three were slow, but had repaired 59 to 216 times when we stopped them after 40 s.
One repaired nothing for 170 s, on a badly overloaded machine and a build from before the day's changes to catch-up. We did not keep its logs, and that stall is unexplained.
The same complaint came once more on separate machines, with 3 of them offered 55,000/s, and again a node had logged the lost window.
