# A Jetstream cursor over shards that do not wait for each other

## The problem

Jetstream's client has one number as its cursor: the highest `time_us` that it has seen. `@skyware/jetstream` keeps exactly that, and
reconnects with it unchanged. Jetstream has one log, so the number is a place in it. We have 64 logs, merged a page at a time.

## Options

None of the first three was built; each fails on paper.

| Option | Why not |
|---|---|
| Send each event's own time, and go back by a margin on reconnection | In a replay, or while a shard has no leader, shards are minutes apart. No margin is safe. |
| Merge in order of time | Every shard waits for the slowest, and one without a leader stops the stream. |
| Send the lowest position of all shards as it is | It is safe, but many events share one value. An app that skips what is not above its cursor, or keys on `time_us`, loses events. |
| **Whole seconds from the lowest position, and a count in the microseconds** | Chosen. A node goes on from the whole seconds, and counts on from the cursor, so the number rises across nodes too. It costs a second or two of repeats. |

## Idle shards

An idle shard's position does not move, so it would hold the cursor back for as long as it is idle. Reading "nothing new as of my clock" from a
barrier would need no write, but is wrong when the next leader's clock is behind, or an entry is in flight. So a node with clients asks an idle shard's
leader to move its log's head, once a second. Positions rise whatever the clocks do, so that is exact. A busy shard costs one local read.

## Frames

The WebSocket library makes a system call for each message, so a page's messages are gathered into one write below it. Framing by hand, as Tap's
channel does, would have meant writing deflate too. One client replays 288,000 events a second plain and 64,000 deflated, on three shared cores that also
ran the client (`BenchmarkReplay`, one run). The library deflates each message afresh, and no two clients share that work, since their stamps differ.

Zstd frames need Jetstream's own dictionary. A frame without one might decode under it, but the dictionary also sets the first repeat offsets, and
we had no copy to test with. They are refused.

## What the tests found

The first test of a large purge never got past it. With `detail=new` a CID takes the place of each old record, and tiny records are smaller than their CIDs,
so an entry that fitted in one row outgrew a page, and the next page took it for an erased one. That would have stopped any such consumer of the feed for good.
No page now ends inside an entry's own ops.

Each `options_update` opens a new subscription on the same connection. A closed one kept the pages that it had in flight charged to the
connection, so it now gives back all that it holds.

## Saying that events are lost

The protocol clamps an old cursor and has only three kinds of message. A fourth kind would be ignored by the npm client, but would stop a client that decodes strictly or reads `did`
from every message. So a clamp is told in a header of the handshake. A client that lapsed while connected used to be moved up in silence; it is now closed with a reason, and its reconnection gets the header.

## New accounts

A new account's first commits reach the log only if they beat its download. No event says reliably that an account is new: its first commit may be in a gap, and an account that moves host announces itself like a new one.
Record keys are dated, so a load's records are told apart by those: see [the bug](bugs/jetstream-misses-a-commit-before-the-load.md) that judging whole accounts caused.

An account that came back after its purge was at first not sent, like any old account's first load. A run of random erasures and deletions against a model showed the result: the client had been told
`deleted`, and then got commits for an account that it had forgotten. The entry of such a load is now marked, and is sent with a status before it.
