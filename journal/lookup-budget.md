# One budget for lookups, and paced scans

**Problem.** The limit of 300 lookups a second bound only one of five callers. In `first-load/slow-directory` the release made 4,534 a second in its worst 10 s.

| Option | Why not |
|---|---|
| A cap in the directory's host budget | The wait would fall inside the lookup's timeout, and the lookup could not be dropped when the export brings the key. It also misses `did:web`. |
| A share for each shard | With 256 shards each gets one lookup a second, so a few `#identity` events in one shard make commits late. |
| **A share for each node, by the shards that it leads** | Chosen. It needs no call. |

Urgent lookups reserve their turn, and routine ones take only a token that is free. The scenario now makes 307 a second in its worst 10 s.

A full queue used to put a repo off for a minute: with 39M waiting that is 650,000 writes a second (arithmetic). Each now books a turn of its own and wakes once.

A mistake on the way: a worker forgot a DID before waiting for the budget, and its own check of the repo queued it again. Every worker would have spent a token on that DID.

## Scans

A new leader read every state at once, which took two thirds of the CPU with 10M of them. The scan for unsure keys is gone with its flag.
The others share one helper, which reads 100,000 states a second in the cluster. The search for unlisted accounts keeps its next date in the header, so a failover adds no search.
An index would avoid that scan, but would cost a row written and deleted for each of 40M DIDs, since the export names most before their host does.

The helper first waits for the shard's log. A review of takedowns had read a store that lacked the load that it was owed for, and cleared the debt. Hiding a banned host's repos had the same hole.
Builds of apps, changes of collections, hidden hosts and keyless repos already waited.

A build or a change of collections still begins again under a new leader, but passes what is done at 10,000 states a second in each shard.

## Reading the export

One node and the simulator on three cores, with 3M entries and no limit, over 20 s:

| Blocks at once | Entries a second | Cores used |
|---|---|---|
| 1 | 23,400 and 24,200 | 1.5 |
| 4 | 39,200 and 43,200 | 2.75 |

The simulator takes 24 µs an entry and the node 41, of which 7 go to decompressing the key. So three cores are now the limit. Blocks are added only while a round takes under 750 ms,
since the export's end is not polled meanwhile. The public directory's own limit makes this no gain there.
