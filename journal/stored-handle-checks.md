# Tap: checks of handles are stored

## The problem

A check waited in the hub's memory. It held the saved position for a minute, and after that a restart or a move lost it. Past some 290,000, a backfill's checks were not begun.
The app then kept `handle.invalid` until the account's next identity event (handles-1). It was found by reading.

## Options

Only the last was built, and the numbers are arithmetic.

| Option | What stands in its way |
|---|---|
| Hold the saved position until the verdict | A site that never answers holds it for three days, and the consumer falls out of the log. |
| Make the backfill wait for room | Dead handles keep their room for an hour. If one in twenty of 40 million is dead, that alone takes 14 hours. It mends no restart. |
| Sweep all repos from a stored position | Its events have no ids, which are slots of the log. Some check is always waiting, so each restart would owe a whole pass: 4.6 days at 100 a second. |
| A second consumer of heads | It needs ids of its own, holds the log, and must follow `tap` through drops and restores. |
| **Store each check that the saved position passes** | Chosen. About 60 bytes for each, and nothing for a handle that answers within a minute. |

## The design

A row has the DID, the slot that the log had kept for the verdict, and 16 bits of the handle's checksum. So the event has the same id on any hub, and a changed handle ends the row.
The saved position waits for the write, and the row goes once the verdict is acked. Memory is now a cache: a check that does not fit, or has failed for an hour in a crowd, is left to the next pass over the rows.

| What | Does to the rows |
|---|---|
| Hiding, erasure | They have no handle. A check looks at the account first, and ends if that is not shown. |
| A drop, a backup, a salvage | They lie among the consumer's marks, and go with those. The last release's drop deletes them too. |
| A restore, a recovery | `tap` must be dropped, and its new backfill checks every handle. |
| An upgrade | None is written before `version.Seventh`. Checks that were dropped or set loose before the raise are not made up for. |
| A partial load | A repo has a row only after its first event. |

A check that has failed for three days in one hub's memory ends, as before. One that is crowded out again and again ends after 30 days.

## A late verdict and a move

A verdict that comes after its minute is in no log, so the next hub cannot hold it. A slow client that had it at a move could apply it after the account's next status or handle.

| Option | |
|---|---|
| Hold each account that has a row | Rows are by slot, there can be millions, and a row goes with the first ack of a verdict that went out twice. |
| Mark a row before its verdict goes out | A write before each late verdict, and a second kind of row to read before the log. |
| Hold every identity event after a move | A takedown would be a minute late. |
| **Send it at once, and again when the hold ends** | Chosen. It stores nothing, and only the account's latest event is repeated. Nothing waits for that echo, so a returning account is not delayed. |

A first load's identity event has no echo, since a backfill has thousands a second. That leaves an account which is untracked, renamed, tracked and loaded again, all within the hold.
`TestALateVerdictIsHeldAfterAMove` failed before.

## Tests

`TestTapGetsEachHandleThoughNodesFailDuringItsCheck` has real shards. `TestEveryHandleFollowsThoughChecksOutgrowMemoryAndHubsStop` has room for a fifth of its checks. Nothing was measured at full size.
