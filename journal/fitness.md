# Each node judges itself, by how long its work waits

**Problem.** A node counted as well while its heartbeats came. A fault review broke one machine in seven ways that leave heartbeats alone. Shards stood still for as long as large packets were lost or the hosts were out of reach,
a lossy reader made 72% of commits late, and none of it raised an alert. Three detectors had grown by then, each with its own memory: a stalled log, distance, and full cores.

## Who judges

| Option | Verdict |
|---|---|
| The controller, from its surveys, with the verdict in the layout | Built earlier for distance, and removed. It took 4 s, and lags still reached 6.2 s. A node that loses large packets answers no survey and gets no order, and the controller may be the broken node. |
| Each group: step down when nothing commits | Not built. It sees only links and disks, and a fault that all share would pass leads round for ever. |
| Followers accuse their leader | Not built. An accusation needs a quorum to mean anything, and cannot see a lost way out. |
| **The node itself, from figures in its peers' pings** | Chosen. |

Pings are the last thing to fail: they are small, and have a connection of their own. If they do fail, the node is silent, and ordinary elections take over. So every node that could keep a lead can also tell that it should not.
The one gap is a shut peer port. That node hears nobody, and so has nothing to compare with; its own survey shows it that its shards are led without it.

## What is timed

- **Links.** A mark queues behind the entries, and pings name the last that came. An echo on the lane for calls would have missed the queue, which is what hurts. While one link is slow, all get padded marks, or a node with little traffic would see only one slow peer.
- **CPU.** Lag alone does not show a starved reader: its frames wait in the socket, and it applies what it reads in time. So the overrun of short sleeps is summed. A sleep of a whole tick can keep in step with a quota of the same period, so they are half a tick.
- **Servers outside.** Failed requests say nothing where most hosts are dead, and an idle peer has no figure. A silence only prompts a dial, and a failed dial a peer's. A server that accepts connections and then fails one node alone is not found.
- **Commits** are the catch-all. It is the median over a node's shards, since one stuck shard would follow its lead from node to node.

Peers are told the longest recent wait, and a node compares its present one. Two equally slow disks are never at the same point of a sync, and each would otherwise find itself the worse in turn.

## Handing over

Raft's transfer waits for a follower to catch up, which on a broken link none does. After 0.3 s the leader tells the follower with the longest log to call an election, and what had not left it is read from the stream again.
A lead that is given to a node although it is unfit stays there, since its giver had a reason that a replica cannot see, such as a drain or a newer app.

## Wrong guesses

- **That a queue would reveal a lossy link.** At light load it does not: the node was only called distant, with no alert. A node that has always been far away is no fault, so the *rise* of its round trips became a wait of its own.
- **That peers could be told their shortest round trip of the last 2 s.** A delay that hit all at once then made every node unfit, as each compared its present with the others' past. The window must be shorter than the patience.
- **That twice the usual is enough.** Five nodes on five saturated cores took turns at being unfit, 16 times in three minutes. It is now three times. Such turns can still happen, and the growing rests bound them.
- **That a wait which is itself an age needs no patience.** Tests on overloaded cores saw unfit nodes. After a stall of all, each node sees its own wait up to 0.2 s before it hears of the others'. Every timed flaw must now outlast that, and margins widen while most nodes are short of CPU.
- **That the last host to answer is a second opinion.** It may be the very host that has since shut this node out, which a reviewer saw would keep the node unfit for good. The last three are dialled, and taken anew each time.
- **That a request ends with its connection.** The drill saw a repo fetched again 18 s after it had loaded, and 12 s after a node's way out was back. That fits the kernel's retransmission on a socket that had been closed, so such sockets are now reset.

## What stays

Relief moves one lead at a time between sound nodes, which is balance and not fitness. Detours mend a link between two sound nodes. `engine/stalls.go` is about one shard, and works on a lone node.
Borrowing the stream is still needed where a lead cannot move.

## Figures

The drill's `gray`, with each fault cut to 15 s, five nodes at 15,000 commits/s on 32 cores, one run. The review's figures are at 300 to 1,000 commits/s on the release, with longer faults, so they are no pair.

| One node | The review | Unfit after about | Longest lag | Slowest consumer |
|---|---|---|---|---|
| The reader loses large packets | The whole fault | 1 s | 4.96 s | 4.8 s |
| Cannot reach the hosts or the directory | The whole fault | 1 s | 2.2 s | 4.5 s |
| Its disk hangs | 1.9 s, no alert | 1 s | 1.2 s | 2.9 s |
| The reader has 80 ms and 2% loss | 42 s | 1 s | 4.7 s | 2.3 s |
| Its peer port is shut | Consumers 15 s | Not logged | 1.8 s | 4.2 s |
| The reader loses the relay | 6 to 8 s | 1 s | 2.0 s | 1.8 s |
| A tenth of its CPU | 10 s | 1 s | 3.8 s | 3.6 s |
| The same for the reader | | 1 s | 2.5 s | 3.2 s |

No window's p99 was over 1.5 s, so the two near misses are a few repos each. In a rehearsal such repos needed a host whose budget had just changed its owner. The slowest consumer was 4.1 s behind with no fault at all.

## Two false verdicts

`TestOutageSeeds` failed 9 of 70 runs of its seed 4, as a sound node handed its leads over in the middle of a gap.

| Cause | Change | Failures after it |
|---|---|---|
| Commits that waited for the directory's export counted as applied late | That wait is left out | 2 of 60 |
| Starting a segment of the log and trimming it take up to 13 syncs in a row. At 40 ms each, that looked like one write that had waited 0.7 s. | The wait starts again after each such step | 0 of 40 |

## A verdict that outlived its cause

The logs of a Tap test showed a healthy node dropping its clients one second after another node was paused, with "the other nodes cannot reach its peer port".
It had been paused itself some seconds before. On waking it had found that the others worked without it, and noted that. The note counted only while the controller was silent, and only a survey of its own could clear it,
which a node makes only while the controller is silent. So it lay there until the controller next failed, however much later. The controller's call now clears it.

## Busy is not broken

**Problem.** Under overload goroutines waited 1 to 2.7 s for a core. Every wait that is timed here then grew, and one rebuild brought seven verdicts of "its disk is slow". Each sent all of a node's leads to peers that then took its backlog.
The rule for crowded clusters did not help, since it needed half the peers to be full, and a node that has shed its leads is idle. It also made a true verdict a second stricter and 3 s later whenever a backfill filled the cores.

| Option | Verdict |
|---|---|
| No timed verdicts | Tried in the review. Throughput still fell, and half-broken nodes would be back. |
| No verdicts while the cores are full | That was the rule for crowded clusters, now deleted. The machine's meter counts bulk work and neighbours too. |
| **Widen a node's margins by its own run queue** | Chosen. A yield is timed 20 times a second, and counts four times. |

Two kinds changed their meaning:

- **CPU** is late timers only as far as the process was not using its cores. One that is stopped nine tenths of the time has both late timers and a long queue, so the queue cannot excuse this kind.
- **Commits** was the age of the events in hand, which is load. It is now that age only while no shard gets further, which still finds a hung store. The 5 s in which a new leader was excused went with it.

A wrong guess, caught by reading: timing the yield between the naps. On a starved node it would have held them up, and so delayed the one verdict that must come.

## Jitter made a node distant

`TestSlowHostSeeds/4` failed one run in twelve. Three nodes had the same 20 ms of jitter. Each compared its present round trip with the *shortest* that its peers had lately had, so a lucky peer made it distant for 30 s.
Peers are now told the median of the last nine. `TestJitterThatAllShareMakesNoNodeDistant` plays an hour of that.
