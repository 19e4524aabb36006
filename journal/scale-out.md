# Scale out: one node reads the relay, from four nodes up

## The problem

Every node read the whole stream, so a relay had to send it once for each machine. On separate machines of 8 cores the highest rate
with real frames fell as machines were added: over 30,000 commits/s on 3, and 10,000 on 12. The nodes were mostly
idle. The relay's machine was sending 430 to 620 MB/s. A real relay would also object to 64 connections from one customer.

## The options

| Option | Verdict |
|---|---|
| Every node reads | Kept below four nodes, and as the fallback. It is the only way in the commit tagged `baseline`. |
| The reader serves a filtered copy of the relay's stream, which a follower's `Source` takes for a relay | Not built. Loss detection needs the echo of the frame at the cursor and the gaps in `seq`, so every frame needs at least a stub on every link, and the filter changes with each election. |
| The reader serves *subscriptions*: a leader asks for one shard after one cursor, and gets that subscription's batches | Built (d241d43). A shard has one leader, so the reader needs one subscription a shard, which is what a `Source` already offers. The code for cursors, loss and catch-up did not change. |
| The three holders of one shard all read, as warm standbys | Not built. It triples the relay's traffic, and a cold start turned out to cost little. |

A cold reader would begin at the present and leave every shard to the catch-up connection, which then shares the link with the live one.
So followers remember the head from the reader's reports, four a second, and a successor starts its live connection there.

## The measurements

Larkfeed, 3 replicas, 64 shards, 20 s at one rate, a new seed for each run. Lag is p99 in the worst 10 s. Runs of the two designs alternated
where there are several. Both were the same source with `routeFrom` changed. A ramp is 5 or 6 s at each of several rates.

| Machines | Frames | Every node reads | One reader |
|---|---|---|---|
| 3 | 5.2 KB | 30,000/s: 0.35 s; ramp to 30,000: 0.22 s | ramp to 35,000: 1.0 s, the simulator as late |
| 6 | 5.2 KB | ramp: falls behind near 14,000/s; in one zone, 15,000/s: 0.05 s, and not tried higher | 30,000/s: 0.25 s; 38,000/s: 0.60 s |
| 12 | 5.2 KB | 10,000/s: 0.98 and 0.82 s; 12,000/s: **5.6 s, failed** | 30,000/s: 0.21, 0.14 and 0.46 s; 38,000/s: 0.27 s |
| 6 | 2.5 KB | ramp: falls behind near 28,000/s | 50,000/s: 0.43 s; 65,000/s: 0.35 s |
| 12 | 2.5 KB | not run | 50,000/s: 0.55 and 0.61 s; 65,000/s: 0.50 s; ramp to 95,000: **failed** past 73,000 |

SIGKILL at 10,000 real frames a second, of the reader where there is one, three runs each:

| Machines | Every node reads | One reader |
|---|---|---|
| 4 | 1.40, 1.24, 1.30 s | 1.35, 1.26, 1.31 s |
| 6 | 1.26, 1.26, 1.29 s | 1.28, 1.34, 1.37 s |

We expected a dead reader to cost a second more than another dead node. It costs under a tenth: both wait for the same election. It does
delay every shard and not only the dead node's. With each of four nodes stopped by SIGSTOP in turn, p99 was 2.6 and 2.8 s (1,000 commits/s, one shared machine).

Three nodes gain nothing from a reader and would hang every shard on one node, so they keep reading for themselves.

## What went wrong on the way

**The first routed run on 12 machines managed 11,000/s**, and we suspected gRPC. It was the network. The machines were in two zones, and a
bare TCP connection carried 150 to 220 MB/s inside the simulator's zone and 51 to 65 MB/s from the other. The reader had been elected in the other.
For the later runs we ordered the founders by address, so that the first reader was near the simulator. The product does not choose a reader by its link.
This flatters the comparison at 12 machines: with every node reading, the far nodes' links set the limit, and a far reader does little better (11,000 against 10,000).
The 6-machine ramps with every node reading had mirrors in both zones too. What stands regardless is the relay's traffic: 38,000/s to 12 readers is 2.4 GB/s.

**That run also showed a stampede.** The relay kept dropping the overloaded reader, which therefore reported itself disconnected, and 11 followers
fell back to the relay at once. A reader whose `seq` still rises now counts as working.

**The simulator was the next limit.** With its 2 GiB replay window it ran up to 7.8 s late above 50,000/s, with 18% of its profile in
`memmove`. We guessed at first touches of fresh memory, cut the window to 400 MB, and it made 65,000/s.

One 12-machine run never began, because our script started it while the last one's nodes were still up. It is not in the tables.

## Where the limit was then

[several-relays.md](several-relays.md) goes on from here, and replaces the choice of the reader.

All frames come down one WebSocket, whichever design reads it. 150,000 real frames a second is 780 MB/s, four times what one connection
carried here, so that target could not be tried. Nor could one simulator of 8 cores have made them: it and the checker spend about 90 µs on a commit.

At 65,000 small frames a second the reader used 4.0 of its 8 cores, and the other eleven 2.1 to 3.4. In the reader's profile at 50,000/s, 22% was
signatures for its own shards, 14% gRPC's writer, 7% encoding batches and 6% merging a consumer's feed. The reader will saturate first, by arithmetic at
100,000 to 130,000/s. Giving it no other shards to lead would be the next step.

Pinned to 2 cores a node, so that CPU binds before the network, 3 machines topped out near 19,000 small frames a second, and 12 kept up with 46,000, the most that we offered.
