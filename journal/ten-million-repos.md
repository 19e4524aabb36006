# Why a repo got dearer as the store grew

A review measured 0.57 ms and 2 KB written for a repo at 250,000, and 1.5 ms and 18 KB at 4M. The aim was `scale/customer` at 40M. This climb ended at 10M with no verdict;
[the next](forty-million-repos.md) explains its misses. Hosts' limits on `getRepo` were lifted in all runs. Every figure is one run.

## Where the cost was

I expected the loads themselves: packs and states, rewritten by compactions. At 2M repos a load took 0.6 to 0.8 ms, and flushes were under 2% of one profile.
What grew was *discovery*. The export, the relay's list and the host's list each name every repo, in three unrelated orders, and each row is a random read and write of a state.

| Repos | CPU until all were discovered, for each | Machine |
|---|---|---|
| 2M | 0.3 ms | 4 cores |
| 4M | 0.4 ms | 22 cores, without libsecp256k1 |
| 10M | About 0.6 ms | 24 cores on a contended host |

The floor is about 45 µs a row and 0.14 ms a repo, by estimate: parsing, one step of the repo, four rows in a memtable, and their compaction.
`BenchmarkDiscovery` has the store's part alone. At 1M repos a write takes 17 µs, and a read with a write 39 to 51.

Discovery is also the "slow first two minutes". It fills the cores, and until the relay's list is read each load needs an answer from the relay, of which 32 are awaited at once.
On a full node such a round trip takes 200 ms. No core is idle meanwhile, so I left the order alone.

## What changed

The changes were not timed one by one. The shares are of the profiles that led to them.

| Finding | Share | Change |
|---|---|---|
| The collector allowed a quarter of the heap as garbage, as if all of it were buffers. 30,000 hosts bring pointers and stacks. | 21 to 33% | It allows as much as it must scan. Later profiles had 14 to 19%. A node of `scale/hosts` still peaked at 1.1 GB, on six cores. |
| A repo in hand held three states, and each listed row put two more on the heap | 38% of all bytes allocated | Two states, and none for a row |
| Each queue read its own state, and a listed row was read twice. In one dump 1,800 goroutines waited for the same blocks. | 17 to 25% | One iterator reads a page's states in order, into the cache |
| The cache of states held about 2M repos | The same | It may take a sixteenth of the memory |
| Each firing of timers stepped over all deleted timers, of which the relay's list leaves millions | 8% | It looks a minute ahead |
| Three writes of a host's counts for each repo | 3 rows of 35 | One for each host and entry |
| The block cache followed bytes | Not seen in a profile | It also follows the tables of small rows |
| A node asked for 64 permits of a host in each 10 ms | The big host gave 6,000 exports a second to a node with 17 idle cores | Polls come every 2 ms after a large grant |
| A pool had 256 slots on any machine | Probably why 22 cores loaded 11,000 a second and used 13 | 32 for each core |
| After a restart, the scan for listings ran during the catch-up, and each download that waited polled every 20 ms | 12%; 8% | The scan yields, and only the first in line polls |

| 2M repos, one node of 4 cores, on a shared machine | Before | After, with that day's changes to hosts |
|---|---|---|
| The load | 612 s | 403 s |
| CPU for a repo of the first quarter; of the last | 2.26; 0.71 ms | 1.64; 0.41 ms |
| Written likewise | 27; 8.9 KB | 29; 6.2 KB |
| Requests for each repo | 1.067 | 1.039 |
| Greatest lag after the cold restart | 81 s | 35 s |
| Peak memory | 2.9 GB | 5.2 GB |

The larger cache only moves the knee: three nodes of 32 GB hold about a fifth of 40M unloaded states. And reading by iterator was no cheaper for each row than single reads, about 50 µs in a
scale model with an eighth of each size, since it reads a block in every level that has the key. It saves the second read and the goroutines.

| Not built | Why |
|---|---|
| Tables that end at each kind of row, so that rows in order are never rewritten for random ones | 576 files for each flush. Random rows are over half of the bytes, so it gains 1.8 times at most (arithmetic). |
| A span of keys for the random rows | The same bound, and a migration of every state and backup |
| Reading the relay's list first for takedowns alone | It would save a write for up to half of the repos, and most questions to the relay. It reads the list twice. This is the next thing to try. |
| A first load waits for a lookup that is under way | It makes no lookup fewer. |

## The larger steps

Both ran on 32 cores whose host was contended: they waited 1,700 and 6,000 s for it. Both were cut off by a deadline that I had set too short, so neither was read back.

| | Target | 10M, one node of 25 cores | 4M, three nodes of 8 |
|---|---|---|---|
| The load | | 674 s | 483 s |
| CPU for a repo of the first, the cheapest and the last stretch | | 3.66, 0.39, 0.71 ms | 3.50, 0.98, 0.98 ms |
| The last against the cheapest | 1.3 | **1.85** | 1.0 |
| Written likewise | | 33, 4.8, 5.2 KB | 51, 22, 24 KB |
| The last against the cheapest | 2 | 1.09 | 1.08 |
| Requests for each repo | 1.05 | 1.01 | 1.03 |
| Greatest lag; after a kill | 5; 5 s | **23 s** | 0.08; 0.42 s |
| Ready after the cold restart; greatest lag then | | 10.4; 50 s | Not reached |
| Identities a second, in its fifth second | 200,000 | **0** | Not reached |
| Peak memory of a node | | 11.5 GB | 2.7 GB |

**Neither miss is explained,** as that machine gave no profile. In the last million only the big host is left, so the node's fixed costs may be spread over fewer repos; or its states had left the cache.
A start opens the store, reads identities for up to 4 s, and replays up to 15 s of log, one after another and from a cold disk. At 2M all that took 2.1 s.
Reading and replaying could overlap, if a node that has joined refused leads until it is done.

## Builds under a new leader

A new leader read every state up to the last one's place, at 10,000 a second: a minute for a shard at 40M. The place is now saved with the count, and stays before the first repo
that is unfinished or has failed. At 2M repos a change of collections was at 14.7% after 30 s. The node was killed, was ready in 1.0 s, and went on from there. At that size the old way lost only half a second.

## What separate machines are to answer

Do three replicas of 40M repos and a billion records come out right? It was not tried, since 10M has not passed. By arithmetic:

- The data is about 550 GB, so 34 nodes with disks of 32 GB. The load is about 180,000 core-seconds, or 35 minutes at three cores each.
- One simulator serves the big host, which has 70% of the records. Its link alone takes 20 minutes.
- The silent losses take up to 10 minutes more, and judging about as long. The final listing would have taken 13 minutes in series, and is now read in parts.
- A cluster kept 96 downloads at a host, which would have made the load 90 minutes. A host that states a limit of over 2,000 a second now gets more. That has not run on many nodes.
- The step `lookups` asks each node for 200,000 identities a second, which for 34 is more than one judge's link carries. It must ask a few at a time first.
