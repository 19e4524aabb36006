# The ClickHouse sink winds a healthy worker back

Found by an independent, model-run test of the connectors.

- **How it showed:** After a recovery and one lost reply, a view had 150 for 120.
- **Cause:** The rewind was planned from cursors in memory, which move only once publishing has succeeded.
- **Fix:** It is planned from the committed ones.
- **Test:** `a_rewind_keeps_a_committed_cursor` in `clickhouse.TestSessionsOnClickHouse`.
