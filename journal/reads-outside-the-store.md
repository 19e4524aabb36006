# What a read costs outside the store

**Problem.** Twelve nodes served few more hot counts than three. A count asks about four other nodes, each of which passes a barrier with up to eleven peers, and that cost four times what the counters did.

## Sums go together

A node that lacks some shards sends other nodes the keys of all the sums that have come since its last batch, every 4 ms at most. An idle node sends at once. A batch goes after each of its requests has begun, so the barriers behind it serve them all.

| Other ways | Why not |
|---|---|
| Batch the node's own shards too | Admission counts and refuses single requests by their local turns. And a cold batch would read its keys one after another. |
| Send the next batch when the last has come back | One stuck peer would hold up every later request. |
| Pack several calls into one message, for any method | It saves gRPC's part, but not the barrier or the pass over the shards, and is a new encoding. |

`serve/capacity`, with two cores to a node and 1,000 commits/s, on 32 cores. One run each, before the node's index. None gave a wrong answer.

| Posts counted a second | Within a p99 of 100 ms | At most | CPU for a request, at that |
|---|---|---|---|
| Three nodes | 84,000 | 90,000 | 1.3 ms |
| Twelve, 886c3343 | 100,000 | 218,000 | 2.7 ms |
| Twelve, with batches | 200,000 | 359,000 | 1.4 ms |

These are counters in memory. One that is not costs a lookup on each of about five nodes, and so gains nothing from more of them.
Lists are not batched: their answers are large, and each is charged to its client.
