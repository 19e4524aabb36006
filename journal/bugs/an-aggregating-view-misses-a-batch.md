# A ClickHouse view that does not sum can miss a batch (K179)

- **How it showed:** After a crash of the server during an insert, the sink stopped for any view but a `SummingMergeTree`, and that view might lack the batch or have it twice.
- **Cause:** The server stores a batch's token and its rows apart. We had argued that an aggregate's state cannot be subtracted. That is false for sums, and needless for most others.
- **Fix:** Each column of an `AggregatingMergeTree` is mended by its kind, in one insert. A signed sum gets the difference, as a state. `uniq`, `min`, `max` and bitmaps
  take no notice of repeats, so they get the doubtful batches again. That keeps a view's history, and needs no query over all records.
- **Test:** `so_is_one_of_states_if_it_crashes` in `clickhouse.TestSessionsOnClickHouse`. The view has the batch not at all, once and twice. Before, the sink stopped.

## What still stops the sink

Views that count repeats and cannot be computed from `records`: `count`, `avg`, quantiles, and tables that copy rows. Their answer is not silently wrong, since the sink stops and says why.

| Considered, and not built | Why not |
|---|---|
| Reading from the parts' block numbers whether a batch arrived | Merges join the numbers, and several workers insert at once. |
| A copy of each view's table by hard links, to go back to | It would bring back rows that the user has deleted since, as for an erasure. |
| Sending a `ReplacingMergeTree` the batch again | Among equal versions the last insert wins, so a later batch could be undone. |
