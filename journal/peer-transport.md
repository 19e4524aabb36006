# Peer transport: four connections, and a watchdog that counts bytes

## Raft must not wait behind bulk

HTTP/2 interleaves streams, so one gRPC connection a peer looks enough. But frames that are already in the socket's buffers are not
overtaken. `BenchmarkBesideBulk` in `internal/cluster/peer` times a small round trip while four streams fill a link that is
paced to 1 Gbit/s at the receiver (loopback, shared machine, three runs):

| The round trip uses | Mean | p99 |
|---|---|---|
| the bulk connection | 27.9 to 28.2 ms | 33.8 to 34.1 ms |
| its own | 0.33 to 0.34 ms | 1.5 ms |

So there is a connection each for votes, entries, calls and bulk, made on first use. A real link with a deep queue in a switch will
narrow this gap; we did not measure one.

## A paused peer

A paused process still acknowledges TCP, and a partition reports nothing for minutes. gRPC's keepalive cannot go below 10 s. A deadline
on each call would need one number for both a 1 ms read and a long scan.

The watchdog counts bytes read from the socket instead. A busy connection is never pinged, and neither is an unused one. One that is in use
and quiet is pinged after 250 ms, and replaced if nothing at all arrives in the next second (twice these for Raft and bulk). Replacing it also
skips TCP's retransmission backoff after a partition heals. Until the new connection answers, calls fail at once and try another replica.

The first version kept that "fail at once" state until the next call probed it. A status request an hour after a pause would then have reported
a healthy node as down. Now probing goes on by itself while there is demand, and the state is forgotten when there is none.

## One secret

The secret is stretched with PBKDF2 into an Ed25519 key. Every node presents the self-signed certificate of that key and trusts only it, so
the standard library's ordinary verification does all the work, with no custom callback. Nodes do not differ by key: a removed node is kept out by
its id and its address, which holds against mistakes and not against someone who has the secret.

## What a sum costs

A sum asks all 64 shards, and each confirms its lead. This is `BenchmarkCallAll` on three in-process nodes. CPU is that of all three,
including the Go scheduler's spinning. The machine's load changed a great deal between rows, so allocations are the fairest comparison.

| Confirmation | Load average, threads | One caller: time, CPU, allocations | 32 callers: CPU a sum |
|---|---|---|---|
| none (routing alone; three runs) | 80, 8 | 0.45 to 0.53 ms, 0.6 to 0.8 ms, 690 | 0.5 ms |
| a ReadIndex in each group (one run) | 8, 32 | 3.9 ms, 11 ms, 5,000 | 3.5 ms |
| a probe of each peer's terms (two runs) | 12, 8 | 0.8 to 1.1 ms, 4.1 to 5.0 ms, 3,200 | 2.7 to 3.1 ms |
| the same, one in flight a peer (three runs) | 80, 8 | 1.4 to 1.5 ms, 2.9 to 3.1 ms, 1,450 | 1.3 to 1.4 ms |

We expected routing to be the cost, and batched it to one request a node from the start. It was confirmation. The first probe was meant to be
shared by all groups, but each of a node's 21 handlers raised a new one as it arrived. What remains is mostly a goroutine for each shard,
woken at each answer. Confirming once for a whole batch, before its handlers start, would remove that; it is not built.
