# Nodes watch each other, and groups sleep

**Problem.** Stock Raft ticks and heartbeats every group ten times a second, times out each on its own
random clock, and confirms each read with a round in that group. We have 64 to 256 groups a node, want a
dead leader replaced in about a second, and run on saturated CPUs.

**Elections.** Followers are never ticked. Nodes ping each other, and a follower campaigns when its
leader's *node* is silent for 0.8 s, in an order that differs by group. An idle group sends one heartbeat a
second. Idle cost is 0.014-0.018 cores a node at 256 groups, and failover took 0.93-1.22 s in four runs
(shared machine). Owning the timer also made the old-disk rule simple: a replica in doubt just does not
campaign.

**A wrong guess.** I expected that counting silence in the node's own ticks would make it immune to its own
starvation. It did not: with 16 spinning goroutines a core, one run had 21 false elections and two of the
next three suspected a live leader. A timer's goroutine jumps Go's run queue, and a message on its way in
waits there. Now a tick yields first, twice if the first yield was slow, so the clock slows with the queue.
Pings have a timer of their own and do not slow. Eight runs since had no false election. The price is a
slower failover on a node that is starved, which was not measured.

**Reads.** A sum over 64 shards confirmed each by ReadIndex, which woke every group on every node. Measured
by `BenchmarkCallAll` in `internal/cluster`, three nodes, one caller, single runs on a shared machine:

| Confirm | Time a sum | Allocations |
|---|---|---|
| None | 0.45 ms | 700 |
| ReadIndex in each group | 3.9 ms | 5,000 |
| A probe of each node's terms, answered without waking a group | 0.9-1.3 ms | 3,200 |
| The same with one probe in flight a peer (kept) | 1.1 ms | 1,450 |

With 32 callers the last step halved the CPU of a sum, from 2.7 ms to 1.4 ms. ReadIndex remains for
followers.

**Left alone.** Each commit sends followers an empty append, which about doubles the messages. Dropping it
under load would delay a follower's apply by up to a tick, and feeds read from followers.
