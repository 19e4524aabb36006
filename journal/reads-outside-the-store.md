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

## Texts

With the index, fetching 25 posts was a third to a half of a search: a state, a missing row, a pack's block and its decompression for each. Records that batches have lately read are now kept by their repo's root, so none can be out of date.
Its gain was not measured by itself: the runs at full size all had it.

Skipping the row for a repo whose state counts none was left: a wrong count there would be a wrong answer.

## What is left

- A page of likers allocates 400 KB, half of it in copies of its request for each shard. Collections of garbage then seem to set the p99: slow requests came in bunches, three seconds apart.

## A flood of searches

With the index, `serve.toml`'s flood got 190 answers a second, and commits lagged by 3.2 s, in one run. Admission refused only while reads waited for turns. Our reading is that turns had become short, so the queue emptied while requests piled up in their barriers.
So requests that have not ended are now bounded too, at 48 for a turn, but only while more goroutines want a core than there are turns. That spares an election, for which such a cap had been rejected.

| Answered a second; p99 lag of commits, s. Single runs on a busy machine | 886c3343 | With the index | And the bound |
|---|---|---|---|
| Three nodes on four shared cores, 4,000 searches a second | 49; 0.76 | 48; 3.7 | 223; 0.47 |
| A core each, 2,500 a second (the last on half the data) | 24; 0.37 | 90; 1.3 | 228; 0.26 |

It has not run at full size.
