# The feed: binary in the log, JSON at read time

Consumers no longer have logs of their own: see [change-log.md](change-log.md). The item format and the merge described here remain.

## The problem

A consumer outside the process must get every change once, at backfill speed (400,000 records a second
or more), from any node, with a cursor that survives failover. The consumer is a built-in app that
appends to each shard's log, so exactly-once is the engine's. What was left to decide is what goes in
the log, and how 64 logs become one WebSocket.

All figures are from a shared 32-core machine under a load average of 25 to 100.

## What goes in the log

Whatever the app appends is made on a leader, sent to two replicas, synced three times and compacted
three times. Whatever is made at read time is paid once, on the node that serves the connection.

| For one like (`go test ./internal/feed -bench 'Encode\|Render'`) | Bytes | CPU |
|---|---|---|
| Binary item | 226 | 42-60 ns |
| Its JSON | 368 | 820-830 ns |

So storing JSON would have put 15 to 20 times the work on the leader and 1.6 times the bytes through
Raft. It was not built. The item leaves out the record's CID, which the reader hashes again: 36 bytes
that no compression shrinks, for one SHA-256 of a short block, included in the figure above.

Against a real node (`GOMAXPROCS=8`, 64 shards, 6.07M records, a client that counts ops and acks), one run each:

| | Records a second |
|---|---|
| Connected from the start of a backfill | 426,000 |
| A new consumer, replayed from the local copy | 603,000 |
| From logs in memory (`-bench Deliver`), on 2 and on 8 cores | 1.19M, 1.26M |

The last row hardly moves with cores, so one connection's single writer and reader are probably the ceiling.
The largest message in the first two was 838 KB.

## Merging

Each shard's goroutine reads 128 KB, renders it, and queues on one unbuffered channel, which makes
shards take turns. A change's parts must be consecutive, so a shard that is inside a change holds the
merge. The trap: in a backfill nearly every page ends inside a change, so that shard would never let
go. Pages are therefore cut after their last whole change, and the rest queues again at the back.

Interleaving the parts of different changes was considered and dropped. A consumer with one database
transaction cannot commit while any change is open, so it would gain nothing, and under backfill there
might never be a moment with none open. The cost is that one huge repo holds up its connection.

Within a shard a live commit waits behind whatever backfill is already in the log. That is bounded by
the backlog at which backfill pauses. Acks were first saved once a second, which would make a consumer at
400,000 records a second look 90 MB behind when it was not, and force that bound to stay
high. They are now also saved after each 4 MB, and the bound went from 8 MB a shard to 2 MB.

Throughput held. With 3.96M records and a load average up to 120, three runs gave 657,000, 478,000 and
405,000 records a second during a backfill, and 614,000, 540,000 and 484,000 on replay. A fourth
backfill, with `GOMAXPROCS` left at 32, gave 358,000.

## Pages of a large change

One connection's history had fallen from 1.20 to 1.29 million records a second on 587801a to 0.76 to 0.78, in three alternating runs on 8 quiet cores.
Most records lie in large repos, whose pages all shards wait for. They had waited in a channel's buffer, and were rendered side by side there.
That buffer went when waiting pages had to be recalled for an erasure, which left two renderings at a time.

The shard's goroutine now keeps four pages in hand, and offers only the first. A recall drops them all. It reads ahead only while memory is ample,
since waiting for memory with pages in hand could deadlock. An export's test then failed once in 20 runs: its repo fits in those pages, and its
stand-in for an erasure did not wait for the feed, as a real one does.

With only this change, four runs each, side by side on 8 cores each: 1.10 to 1.13 million records a second, against 0.84 to 0.86. An earlier run on busy cores had 0.82.

## Cursors

A cursor is every shard's position with a checksum over the cluster's id and the consumer's name. The
first version left the cluster's id out, so that cursors would survive a restore. That was wrong, by reasoning rather than by a failure seen: a
restored log is wound back and then written differently, so an old position can land on a valid item
and skip changes in silence.

A node that is cut off can still read its own logs, so its heartbeats would tell a consumer that the
network is quiet. A connection therefore ends once its node has been unready for 2 s.

With a collection filter, commits with no matching op are left out, so `since` can name a revision the
consumer never saw. Keeping the chain would have cost a write for each repo and commit, to deliver nothing.
