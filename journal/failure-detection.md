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

## A refused connection is not a silence

A killed process was waited for like a lost machine: 0.8 s of silence, 0.2 s for the other follower to notice, and then the election. But its kernel closes its
connections and refuses new ones, which a live node's never does. Now a broken Raft stream prompts a ping, a refusal of that counts as the whole silence, and the first follower
in turn campaigns at its next tick. A voter looks at the refusal when the request comes, since its own tick may be later.

Three nodes on three shared cores, 1,000 commits/s, the timing consumer's node killed, alternating on three seeds:

| | p99 in the fault's window | Greatest lag |
|---|---|---|
| Before | 0.92, 0.86, 0.85 s | 1.21, 1.08, 1.03 s |
| After | 0.19, 0.17, 0.29 s | 0.24, 0.22, 0.36 s |

A broken stream alone was not taken for a death, since a link that is replaced breaks its streams too. A false refusal, from a firewall or from the 250 ms in which
gRPC remembers its last failure, costs only a pre-vote that the other voter turns down. A machine that falls silent is waited for as before: shortening that
would bring back the false elections described above.
