# ClickHouse's row with the sign -1 does not cancel its row

Found by an independent, model-run test of the connectors.

- **How it showed:** A view by `arrived_at` had 3 at one time and -1 at another.
- **Cause:** The row had the deleting change's revision and time.
- **Fix:** They are looked up as the batch goes to the views, if some view's query may read them. That lookup is untimed on a large table.
- **Test:** `a_row_that_goes_is_the_row_that_came` in `clickhouse.TestSessionsOnClickHouse`.
