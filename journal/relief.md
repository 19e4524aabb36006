# Leads follow spare cores

**Problem.** Twelve machines of 4 cores loaded 98M records in 82 s, but the fastest had finished after about 40 s and the slowest worked alone for the last 10.
In the first 35 s the nodes had loaded from 2.9M to 7.6M records, with five or six leads each. The machines differ that much, and some lose a third
of their time to neighbours. On 24 machines one had loaded 87,000 repos when most had 150,000. A steady stream has the same limit from
[uneven shards](several-relays.md#leads-by-traffic-built-and-taken-out).

| Option | Verdict |
|---|---|
| Weigh leads by their traffic | Built earlier and taken out. It knows nothing of a machine's speed, of backfill, or of reading a relay and serving the feed. |
| Let followers fetch and pack for their leader | Not built. It would send each repo over the links once more, and does nothing for the stream. |
| Store a handicap for each node in the layout | Not built. Every move would be a new layout, and it needs a rule for forgetting. |
| A full node hands a lead to one with cores to spare, and remembers that itself | Built. Nothing is stored, and any node's survey still tells whether the cluster is balanced. |

**What counts as full** is the machine's cores, not the process. The tunnels and the kernel took a quarter of these machines, so a node was full at 65% by its own count.
Nodes that share cores also see one figure and never trade leads, which keeps tests quiet. The price is that a container's quota is not seen.

**A move breaks off the shard's downloads.** One huge repo could fill each node in turn and never finish, so a shard moves for this once in ten minutes at most,
and a node keeps its last lead. The shard is not chosen by its work, so some moves do nothing.

**What was seen.** During two loads of a billion records, 24 nodes led from 1 to 16 and from 4 to 19 shards, where numbers alone give 10 or 11.
Without it, the last 40,000 repos of such a load took two minutes more, while most nodes idled.
**There is no pair of runs on the same machines with and without it,** so its gain is not measured. Leads can only go to the four nodes that share
a node's shards, and a follower's work does not move at all.

## Replaced: leads leave a node that is behind

Three parts moved leads, each by its own rule: fitness, relief and balance. Full cores were also a poor sign, since a backfill fills them on purpose, and each move broke off its downloads.
Relief is deleted, with its two tables. The one planner now knows each node's backlog:

- While any node is over a second behind, the whole cluster makes one optional move a second, to a node that keeps up and has a fifth of its cores free.
- A node that is 3 s behind loses leads that way, down to its last. It gets none back until it has been calm for a minute.
- The shard with the lowest Raft term moves first. With the lowest number first, a shard that holds up any node moved 18 times in ten minutes of the model; now at most twice.

Deleting it with no successor was the first plan. Arithmetic spoke against that: 16 shards on three nodes are 6, 5 and 5. After a stop of 30 s at half the best rate, two nodes catch up in 27 s and the third in 39,
and for those last 12 s the cluster applies 65% of its best. A slow node also needs some way out, now that lateness is no flaw.

**What is given up.** Leads no longer follow spare cores during a load that makes no commit late. That gain was never measured.
**Not built:** a handoff that first lets the shard's open downloads end.

**A node that stays slow** looked calm once it had few leads, and got them all back. It now stays relieved while those that it had would fill its cores ([the test](finds/growth-scheduler.md)).
