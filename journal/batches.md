# Reads in batches

## The problem

A trial of the Go API took 56 calls for a timeline, of which 50 fetched one handle each. Its recommender needed a call for each list, since `ScanMany` has one limit for all prefixes.
And while a collection was being added, one repo that had not been fetched again failed a whole call of `Records`. No metric counted reads, so the trial had to work its shard visits out by hand.

## What was chosen

`Repos`, `GetRecords`, `RecordLists` and `Engine.Handles` give a `Result` for each item. The first three are one generic read (`query/batches.go`), so they share their bounds, their errors and their way with an older cluster.

- **An error is the item's if it says something of one repo:** unknown, hidden, not loaded, not kept, not fetched, lost, damaged or just returning. Any other is the shard's, so that the call still goes to another replica after damage. A single read waits for a returning account, but a batch does not: a large one would hold up every page that it is on.
- **`Records` is unchanged.** Programs that follow the released manual test its error for `ErrNotKept`. A field `Err` in `Entry` would have made that a silent zero entry.
- **Each item has an equal share of 32 MB.** Those over it are asked for again, and divide what is left, for as long as that doubles their share.
- **`ScanEach` is a method, and not a field `Range.LimitEach`.** One merged list has one cursor, which cannot say how many each prefix has had. The field would also have meant nothing to five other methods.
- **Handles take two rounds:** the accounts' shards, and then the shards that own the claimed names. The owner waits a second for its lookups and answers with what it has, so a slow server costs one handle its check.
- **Reads are counted in `rpc`,** by the method's name. That covers every read, and those to come, with no line in any of them. The price is that it counts rounds, and not calls of `Reader`: a scan may ask twice, and concurrent sums may share one.

Two other bounds on bytes were thought through and not built. One limit for the whole call lets 40 accounts with 900 KB profiles fail any page that shows them. One for each shard, first come first served, lets them starve their neighbours.

Nothing new is stored. Hiding, erasure, a recovery and a partial load act through the same functions as for single reads.
Below cluster version 7 the items are read 16 at a time by the released calls, with the same results. That is a message for each item, until the raise.

## Figures

`BenchmarkBatches`, in milliseconds: one node with 64 shards and 2,000 repos, on four cores of a busy machine, one run. "Alone" is a call for each item, one after another.

| | 1 | 1 alone | 50 | 50 alone | 2,000 | 2,000 alone |
|---|---|---|---|---|---|---|
| `Repos` | 0.03 | 0.02 | 1.0 | 1.1 | 17 | 51 |
| `Handles` | 0.03 | 0.02 | 0.8 | 1.1 | 16 | 47 |
| `GetRecords` | 0.03 | 0.03 | 0.5 | 1.2 | 10 | 56 |
| `RecordLists` of 20 | 0.04 | 0.04 | 3.7 | 5.2 | 74 | 210 |
| `ScanEach` of 20 | 0.04 | 0.04 | 2.3 | 5.2 | 64 | 242 |

We expected more at 50. But a lone node's barrier needs no round trip, and 50 repos are in about 35 shards, so there is little to share. In a cluster each call has a barrier across the network, which was not timed.
The simulator's handles end in `.test` and are refused without a lookup here, so that row lacks the second round.

[`examples/appview`](../examples/appview) takes 5 calls for notifications, 4 for a thread and 5 for a timeline.
Its test, which orders 55 replies by `FirstSeen`, found that those times were shuffled within each second: they followed the `Date` headers of the directory.

## What is left

- A shard that does not answer fails the whole batch.
- The prefixes of `ScanEach` share the bound on entries that are passed over. One with a DID, under which many other repos write, gets a short page and must go on from its `Next`.
