# Tap: holding back, in place of mending

[Mends](tap-mends.md) have replaced this design.

## The problem

An event that goes out twice can be applied last by whoever had the other copy. If the record's delete came in between, the app keeps a deleted post.
886c3343 let the delete go, remembered it, and sent it again when a second ack came (`doubts.go`). To outlast a move it gave every node a copy (`bequest.go`, `inherited.go`).
That needs the second ack, and the memory, and a fault takes both. With `FAULTS=nodes late-fuzz` on three nodes, 2 of 3 runs left deleted posts. Six of ten traced stale creates were applied while their client had no connection, so ending the connection is no cure.

## Options

| Option | Result |
|---|---|
| Store the doubts in the shards | Not built. It still needs the second ack, and puts records where erasures and backups must find them. |
| Hold the whole repo for 20 s | A trial of 20 lines: 0 of 10 runs wrong. After each move, every busy repo is 20 s late. |
| After a move, hold every update and delete | Not built. It needs no memory, but delays strangers' deletes, and misses a stale delete that follows a create. |
| End a hold once there are as many acks as copies | Not built. Clients ack one copy twice, as after a new connection. |
| **Hold by record** | Chosen. |

## The design

A hold is a hash of the DID and the path, so it has nothing to erase. It begins when a copy goes out that may be the second: a repeat, a webhook's retry, or an event from before the hub took the consumer over.
It runs from when that copy has been written to its client, since a slow client's batch can wait for a minute.

- The record's next event steps aside, and the repo's other records pass it. So revisions can arrive out of order within a repo, but never within a record.
- An account's deletion waits for all holds of its repo. After a move it always waits, since the log may no longer show what the last hub sent of that account.
  That alone made an erasure reach the app a minute late, which the case `outlets-4` caught. So a copy of the deletion goes ahead.
  After a move that copy is held itself. The last copy then began a second hold, and an account's return waited for both. Now it waits for the first copy's hold, and begins none.
- A status, or a piece of a repair, that must wait holds up its repo. Records must not pass an account's return, and splitting a piece was not worth the code.
- The saved position stays before a held event. That is all that the next hub needs, and nothing new is stored or sent. Backups, recoveries and upgrades see only an older ack.
- A hub that only reads again, as after an erasure, takes the holds over with their times. Beginning them anew would let a row of erasures starve a delete.
  At first such a hub sent all of a repo again from its first waiting event, acked or not. That renewed their holds, and `FAULTS=nodes,erase,returns late-fuzz` still had 45 deleted posts after 50 s. Now it sends only the events that were passed.
- Any failed request counts. A proxy answers 502, 503 or 504 while the app works on, so a status proves nothing. That made the calls which asked other nodes for their open requests needless.

## How long

| Time | |
|---|---|
| 20 s, as in the trial | A client that takes 26 s of its 60 s timeout is then wrong (`hub-moves`), though it has done nothing that the manual forbids. |
| Ten minutes, as promised before | Each restart would keep deleted posts visible for ten minutes, and a second restart would repeat ten minutes of events: nine million in a burst. |
| **The ack timeout, and at least 30 s** | Chosen. An app must keep to it already, or get repeats, and whoever has a slow one has raised it. 30 s is a webhook's timeout. A lease of 3 s is added, for a hub that has not yet learnt of its successor. |

## Costs

- A second move within the hold repeats all events since the first. Moves that come more often than that keep the saved position where it is, until they stop. A second saved position would end that, at the price of an encoding.
- A replayed create can show a deleted record again, until its delete is let go.
- While a shard has a hold, an erasure makes the hub read again from the saved position.
- 886c3343 holds nothing, and its calls `tap.bequeath` and `tap.open` now find no taker. So the promise starts once the hub runs on the new program.

## Results

`TestASlowTapClientEndsExactThoughNodesFail` has one and three nodes, the channel and a webhook. All four failed before, and pass now.
On the real programs `FAULTS=nodes late-fuzz` was right in 5 of 5 runs, against 1 of 3 for 886c3343. The speed of a backfill was not measured again. Without a hold, it costs two checks of an empty map for each run.
