# Tap: mends from the log, in place of holding back

## The problem

An app can apply a copy of an event after later events, and so keep a deleted post. [The hold](tap-hold.md) made the later events wait. Four things were wanted, and the earlier wins:

1. The app ends with the mirror's records, through kills, cuts and pauses of any length.
2. Each repo's events first come in order.
3. A client that acks never lapses.
4. Events come within five seconds through a fault.

## Options

The cases ran on four cores of a very busy machine. The first column is from the reports of the bugs.

| Case | Hold by record | [Hold the repo](tap-hold-whole-repo.patch), one run | **Mends**, five runs |
|---|---|---|---|
| clients-1: a cut | 17 to 40 deleted posts stay | 23 stay | Exact |
| clients-2: a pause | 1 to 60 stay | 1 stays | Exact |
| tap-4: kills | 225 events out of order, one 65 s late | In order, one 64 s late | In order, none over 5 s late |
| tap-6: a restart every 8 s | Lapses | Lapses after 7 | Goes on |
| witness-1: a broken connection | A deletion is 57 s late | 57 s | Under 5 s |
| K115: a client outlasts its timeout | Fails | Fails | Exact |

The trial is the smallest hold of a repo, and applies to 21dd2ac0. A reset of the connection would have cured its cut too. But no hold outlasts a pause of any length, and each is a minute late by design.
`late-fuzz` with node faults was exact in 10 of 10 runs with mends, and in 4 of 4 with erasures and returns too.

| Not built | Why |
|---|---|
| A second saved position, from which the log is read again | It needs the log for a whole doubt, and each move begins that anew, so it lapses as the hold does. A node that wakes after a day knows of events that the log has dropped. |
| Store the overtaking events | They hold records, which erasures would have to find. |
| Repeat the event with its first id | An app that drops repeats drops it, and one that skips by the repo's `rev` does too. |
| Doubt each event that a new hub repeats | A hub that is hours behind cannot tell how far the last one came, and would store a minute of a backfill. Deletes and updates are far fewer. |
| `TCP_USER_TIMEOUT` | It also ends a connection whose client has read far ahead, and its time would add to each doubt. A reset at the close or the process's end does without both. |

## The design

A doubt is a row: a DID, paths, and a hash of what each copy said. It needs nothing of the log. When its time is up, the shard logs a notice, and the reader sends how those paths stood at that position.
So ids, order, erasures and delivery at least once all come from the log, and no memory has to follow what happens to a record meanwhile. Anyone may add a doubt, so a node that wakes need not find the hub.

A copy that is still true gets no mend. That is also what ends the mends of an app that is late with every event.

At version 7 nothing can be stored. The hub sends at once and in order too, and repeats from memory what has overtaken a doubt. Doubts hold the saved position there, as in d3119853, so tap-3, tap-5, tap-6, tap-8 and the pause stay until the raise.

## Wrong guesses

- That the hold alone caused tap-6. A handle without an answer also began its wait anew at each move.
- That one timeout after a move is enough. An ack for the last hub's copy is taken for the new one's, which may be applied later still. Each such ack now prolongs the time.
- That a repeat of version 7 can go ahead of whatever waits. An event that was ready, and not yet sent, was then undone by it.
- That a failing repo's waiting events can become mends unsent. After a move they first came behind later revisions. Each now gets one short try.
- That a late `handle.invalid` needs no mend, which would end those of an invalid handle. It can undo a verdict, so a connection now asks for one for each account.
- That a position of the log can hold the saved one back. A backfill's positions lie inside one entry.

## Costs

- For one or two timeouts after a move, or a plain restart, each update, delete and identity event comes once more.
- A stale copy shows until its mend, about a timeout later.
- A connection remembers each event until its ack: 0.44 to 0.76 µs in `BenchmarkWritten`. A backfill of 177,000 records took 11.8 to 13.9 µs of CPU each, against 10.5 to 14.4, in three runs of each.
- Each shard's audit makes two more seeks a second.

## What is left

- A node that is killed between a late write and storing its doubt tells nobody. No check can be one step with the write.
- A webhook that takes longer than its timeout, after a request that has been given up, cannot be told from one that has dropped it.
- Moves that come more often than every five minutes keep a failing event from being set aside.
- A shard whose clock jumps forward mends too early.
- **tap-7** stays. The lost writes are unknown, so nothing can name the records to mend, and Tap's protocol replaces a repo only by calling the account deleted.
- **tap-10** stays. A repo's events could go together only by giving up their order across clients and requests, which ranks higher. Its 50 s were 114,000 events of two repos.
