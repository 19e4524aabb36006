# Where an export's work is done, and how a sink changes its workers

## The export

The target was 3 million records a second on 8 cores, which is 2.7 µs of CPU a record for the node and the command together.

| Option | Verdict |
|---|---|
| The node writes Parquet, and the command downloads it | Not built. Row groups and compression would take the memory and cores of a node that is following the stream. |
| The command reads the JSON feed | Not built. The node would hash and render, and the command would parse it all again. The sink, which does, is an order slower. |
| **The node sends the log's own items, and the command does the rest** | Chosen. The price is a private format between the two, so the request carries a version. |

One subscription feeds all workers, and any worker takes any page. Giving each a part of the shards would have left the last ones
working alone on the largest repos, and would have needed the cursors merged. Since each item repeats its change's head, a page needs no context.

Measured on three cores of a busy machine, with 3.3 million records, alternating three times:

| Codec | The command, µs a record | The node | Bytes a record | Records a second |
|---|---|---|---|---|
| Zstd, fastest level | 3.0 to 3.5 | 1.2 to 1.5 | 136 | 570,000 to 650,000 |
| **Snappy** | 1.9 to 2.7 | 0.9 to 1.3 | 174 | 700,000 to 940,000 |

With zstd the command's profile was 45% compression, 14% system calls, 12% copying, 9% JSON and 6% SHA-256. Snappy is the default, and `--zstd` keeps the other.
CIDs are not compressed, since they are hashes; as text they are 63 of those bytes. The node's share has not been profiled.

That kept five of eight cores busy, at 0.9 to 1.3M records a second. The causes, from reading and a profile; they were mended together, so none has a figure of its own:

| Cause | Now |
|---|---|
| A reader sends one large repo's pages in a row, from one core, though an export needs no order. | Up to eight readers divide the shards. |
| One goroutine of the command decoded all frames as CBOR, copying each item twice. | Frames have a length, and the workers read them in place. |
| The Parquet library's Snappy is the slow variant of its encoder. | The quick one, for 3% more bytes. |
| Row groups were so large that a small export wrote everything at its end. | They have 120,000 rows, and are synced in the background. |

On eight cores of a small machine that gave 2.0 to 2.5M in six runs, at 1.8 to 2.5 µs in the command and 0.8 to 1.0 in the node. The target allows 2.7 for both. The command's profile is now flat: copying 19%,
Snappy 15%, SHA-256 14%, system calls 12% and JSON 12%. The copies are the library's, from values to column to page to row group; only a Parquet writer of our own would avoid them.

An export cannot be resumed. What follows a cursor is fixed, so it could be: keep a cursor with each set of closed files, and
stop each shard at the end of its first grant. That matters for exports of many hours.

## The sink's workers

A cursor is opaque, and a worker's covers only its own shards, so a new division of the shards cannot be worked out in the database. Going on from the acks
would repeat the last second, and a repeated create fails `COPY`. One cursor for each shard would take a connection for each.

So the feed accepts several cursors joined by commas, and takes each shard's furthest position. In one transaction the sink replaces the old rows with
new ones that each hold all the old cursors. That stays right if it is changed again when only some workers have committed, since their positions are the further
ones. A worker that has never committed contributes an empty cursor, which stands for the last ack. The single row of format 1 is just the case of one cursor.

All workers stop and start together, under one lock. Retrying each by itself would spare the others a rollback of at most one batch, but
another sink could then take the lock while some still ran. The default stays one worker, since a mirror may have one shard, and the connections are the database's to give.

On three busy cores shared by the node, the sink and PostgreSQL, one worker loaded 97,000 records a second and four 152,000, in one run each.

### Why workers stop gaining

My guess was the sink's own CPU, since `encoding/json` took most of its 8 µs a record. The successor of that package halved the sum, and the rate did not move: 218,000-235,000 before and 219,000-237,000
after, with eight workers on 32 cores. Sampling `pg_stat_activity` on an eight-core machine showed why. These are single runs of 4.1M records into PostgreSQL 15:

| Setting | Records/s | What the connections mostly waited for |
|---|---|---|
| Default, one table | 140,000 to 193,000 | The lock for extending the table, and writing the WAL, which takes 646 bytes a record |
| The same in memory, on tmpfs | 139,000, and 190,000 with 16 workers | The same, so it is not the disk |
| 4 GB of buffers and a large WAL | 99,000 and 151,000 | The lock for extending |
| Sixteen hash partitions | 183,000, and 190,000 with 16 workers | The WAL |
| Eight bare binary `COPY`s of the same rows, with no node or sink running | 287,000 | |

So the server itself is short of 450,000 there. A quarter of the workers' time is idle as well, probably because their parts of so few repos are unequal. Later versions of PostgreSQL were not tried.
