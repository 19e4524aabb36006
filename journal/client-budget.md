# A budget for clients

**Problem.** Every store and queue had a share of the memory limit, and clients had none. Under a 1 GB limit, 8 searches over posts of 200 KB
took 1.7 GB, 40 stalled `listRecords` held 1.8 GB for ever, and 500 stalled `getRepo` took lag to 4.8 s. Limits were counts of records,
a record can be a megabyte, and only downloads had a write deadline.

**What was built.** One pool, an eighth of the limit. Each request has a claim on it, which travels in its context.

| Choice | Rejected, by reasoning and not by trial | Why |
|---|---|---|
| Count bytes | A cap on concurrent requests | A read costs from 1 KB to 200 MB. A cap that is safe for the largest would starve the rest. |
| The caller reserves room for each shard's answer. A shard that needs more drops its answer, and is asked again with at least four times the room. | Charging as the bytes are read | That works on one node. With several, the answers of 64 shards arrive before the node that holds the client can refuse them. |
| A request stays charged for its largest read | The sum of its reads | The engine cannot see when an app lets an answer go. A route that pages through a gigabyte would be refused for garbage. |
| Wait a second, then refuse | Refusing at once, or queueing | At once, eight searches that grow together all fail together. A queue is memory too, and hides the overload. |
| Stalled clients are cut off after 2 s, but only for someone who waits | One short deadline | A minute lets a few stalled clients shut everyone out for a minute. Two seconds for all would end downloads over any poor link. Backups are spared, and limited to four. |
| The last quarter is for claims under 256 KB | One limit | Otherwise large answers shut out reads of one record. |
| `TCP_NOTSENT_LOWAT` of 128 KB | A fixed send buffer | Linux takes up to 4 MB for a connection that is not read. The node must first produce those bytes, which I take for the cause of the lag. A fixed buffer would also cap fast, distant clients. |

A read is charged four times its bytes, for the entries, their JSON and the encoder's buffers. That is an estimate, and so is an export's 2 MB.
What is charged after the fact is the reply of an app's own making, and the one record by which a shard overshoots its room.

A budget alone would have made Larkfeed's front page fail for good once 500 recent posts were large. So its reads go through `EachRecord`, which
quarters its batch until that fits in 4 MB, and its pages end by bytes.

**Hidden entries.** `Scan` promises that a short page is the last, so it cannot stop among a hidden account's entries. It now stops when its
context ends. `ScanPage` stops after 2,000 in a shard and returns a place to go on from; entries of other shards beyond that place are held back.

**Measured.** `TestGreedyClientsShareABudget` with `-capped`: the real program in a cgroup of 1 GB, on three cores that it shared with the simulator,
at 50 commits/s. The changes went in together, so none has a figure of its own.

| | First release, one run | Now, three runs |
|---|---|---|
| Peak resident size | Killed by the cgroup during the searches | 364-383 MB |
| 8 searches at once | No answer | All answered |
| 40 stalled searches | | 5-6 served, the rest refused, within 2.3 s |
| 40 stalled `listRecords` | | 4 served, the rest refused, within 1.2 s |
| 500 stalled `getRepo` | | 38-42 served, the rest refused, within 1.3 s |
| p99 lag in the worst second | | 0.09-0.17 s; 0.02-0.04 s in most seconds without clients |

An earlier run, in which the eight searches overlapped the stalled ones, had 0.21 s.

The cost to ordinary reads was not resolved. `BenchmarkInterfaces` ran three times on each side of the change, alternately, on a machine so busy
that runs of one build differed up to fourfold:

| ms | Before | After |
|---|---|---|
| `getRecord` | 0.27, 0.34, 0.46 | 0.42, 0.68, 0.29 |
| `listRecords` of 100 | 1.4, 1.0, 1.5 | 1.1, 2.8, 1.4 |
| Search for one word | 3.5, 3.2, 4.5 | 3.9, 9.4, 2.5 |
| `getRepo` of 1M records | 979, 1,038, 2,304 | 1,075, 2,391, 988 |

**Left open.** Idle connections and request headers were not charged at first; [access.md](access.md#connections-that-wait) adds them. Larkfeed's index has words and not tags, so a rare tag of a common word
gives short pages; indexing tags would need a new version of the app.
