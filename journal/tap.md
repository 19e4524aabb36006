# Tap's channel on top of the feed

## Single acks on a log

Tap keeps a database row for each event and deletes it on its ack. We already had a log for each shard with one saved position, so
the channel keeps acks in memory and saves only the oldest position without one. No table of acks was built, so there is no
figure for one. The price: a crash repeats everything after that position, and an event that is never acked pins its shard's log.

Repeats have a trap. Clients send old acks on a new connection. If a new queue took the ack for a delete that it had not sent yet,
it would repeat the create before it and never the delete. So an ack counts only for an event that this queue has sent.

## One queue for the cluster

The queue runs on the leader of shard 0, and other nodes pass on finished frames. A queue on each shard's leader would spread the
work, but needs 64 streams for each client. At 25,000 commits/s reading, rendering, sending and acks are 5-6% of the node's CPU,
against 60% for signatures, so one node is enough and the other design was not built.

The first version trusted the transport to end a stream. With a node paused in the three-node test, the other clients waited 40 s,
the server's keepalive, because the busy repos each had an event on its way to that node. Now an attachment has a lease of 3 s,
renewed by the ack calls, and a node that wakes up discards what it was holding.

## A wrong guess: reading less often

An early profile put 9% of the CPU in reading the logs, so a shard waited 10 ms between reads (82a9b8a). Alternating runs showed
nothing: 3.0% and 4.0% with the wait, 3.4% twice without. It was removed.

## Handles

The engine stores only the claimed handle. Checking it before the identity event would hold a repo's records behind DNS and a stranger's
web server. Never checking would give every app `handle.invalid`. So the status goes out at once and the verified handle follows, under
an id of its own, so that an id always names one text. A later identity event cancels a check under way, or a slow one could
show an account that has just been taken down. The lookups are tested with a fake resolver only.

## What the npm client does

Reading its source showed that any HTTP error on the upgrade ends it for good. A starting node answered 503, so it now drops the
connection on that path. Against a mock, 0.3.12 also hung when the connection broke with events in hand and `ack()` was awaited: it
handled 6 of 50 events and never reconnected. Hence a client keeps its socket when the queue moves, and a stopping node waits for acks.

## First figures

`atsim channel`, seed 24215, 8 cores of a shared machine under heavy load from other work, 15 s at each rate, frames of 4.9 KB, one run each:

| | atmirror | Tap on PostgreSQL |
|---|---|---|
| Highest rate with p99 under 5 s | 35,000 (42,000 failed) | 7,000 (10,000 failed) |
| CPU per commit at that rate | 186 µs | 1,107 µs |
| Backfill of 12M records | 711,000 records/s | 71,000 records/s |

Other runs on that machine were worse. Backfills of 3.4M records ranged from 87,000 to 593,000 records/s, and once 20,000 commits/s failed,
at about the same CPU for each. Other processes were on the same cores and disk, which we take to be the cause but did not isolate.

## A slow client, and a hub that moves

The test with three clients once ended with a deleted record. A new hub repeats what lacks a saved ack at once, so a client that is short of a core can apply its old copy of a create after another has had the repeat and the delete.
We made each client stall for 0.7 s at one event in 500. In two runs of 21,000 events, 13 and 14 then came after a later one of their repo, which did not come again. Every one was a repeat, at another client.
A trace of such a failure then showed [a paused node](flaky-tests.md) in the slow client's part.

No wait cures that, since a client can be slow for any time, and the manual has several clients compare revs. The test's app now does so, for just that case. A wrong order at one client, or of a first delivery, still fails it.
