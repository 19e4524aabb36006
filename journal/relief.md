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
