# A ClickHouse view that does not sum can miss a batch (K179)

- **How it showed:** After a crash of the server during an insert, the sink stopped for any view but a `SummingMergeTree`, and that view might lack the batch or have it twice.
- **Cause:** The server stores a batch's token and its rows apart. We had argued that an aggregate's state cannot be subtracted. That is false for sums, and needless for most others.
- **Fix:** Each column of an `AggregatingMergeTree` is mended by its kind, in one insert. A signed sum gets the difference, as a state. `uniq`, `min`, `max` and bitmaps
  take no notice of repeats, so they get the doubtful batches again. That keeps a view's history, and needs no query over all records.
- **Test:** `so_is_one_of_states_if_it_crashes` in `clickhouse.TestSessionsOnClickHouse`. The view has the batch not at all, once and twice. Before, the sink stopped.

## Views that count or copy rows

`count`, `avg`, quantiles and copied rows hold history, so `records` cannot say what they should be. The sink stopped for them at every crash during an insert.

**Fix** (`client/clickhouse/blocks.go`). The server numbers a table's inserts, and a part's name keeps the last number through merges. Each step is now committed with the tables' last numbers before it is sent, and one batch is sent at a time.
After a restart, a partition has the step if it has a higher number. The others are given their rows directly. The cut insert is not sent again, and fails if it comes late, so tokens need not be trusted.
A mend that was cut short by the network or another crash used to end the sink, and is now tried again.

| Option | Why not |
|---|---|
| Rebuild the view from `records` | It is wrong for these very views. After a create and its delete, a `count` of the rows with sign 1 is 1, and a rebuild gives 0. Nothing would say so. |
| Block numbers, with workers inserting at once | A newer part may be any batch's. This is why the numbers were first given up. |
| Block numbers for sums too | It would delete `mend.go`, but all databases with views would take turns, and a table that another fills too could not be checked. |
| A copy of each view's table by hard links, to go back to | It would bring back rows that the user has deleted since, as for an erasure. |
| A hidden column with the batch's number | It changes the user's tables. |

**Cost.** Only with such a view: a commit for each step, a query for each such table, and the turns. Four workers loaded 3.5M records in 48 and 42 s with a `count`, and in 58 and 35 s with a sum, on three cores whose noise hides the difference.
Any database with views makes one more small query for each view and batch.

**Tests.** `so_are_counts_and_copies_if_it_crashes` and the four beside it in `blocks_test.go`.
Once, the real sink with three workers had the engine killed 25 times just as it inserted into a partitioned copy, a collapsing copy and a count. It mended 13 times, never stopped, and all three were exact.

## What still stops the sink

A table of this kind that feeds another view, is fed by a table other than `changes`, or is filled by two views or by a join. So does a step that makes a million rows, or a user who may not read `system.parts`. The sink says why, so no answer is silently wrong.
One is possible: if the user inserts into the very partition that lacks a step, between that step's commit and the sink's next try, that passes for the step. The manual says to insert only after a clean stop.
