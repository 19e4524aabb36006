# A mended ClickHouse view counts a batch twice (also outside-4)

Found by an independent, model-run test of the connectors.

- **How it showed:** After the manual's steps for a view that throws, it had 211 likes for 111.
- **Cause:** A batch went into `records` before the views, and the sink called a stop in between clean.
- **Fix:** The views come first, so a view that is made again from `records` lacks the batch and gets it once. A stop with a batch half published is an error.
- **Test:** `a_failing_view_is_made_again` and `a_stop_in_a_batch_is_not_clean` in `clickhouse.TestSessionsOnClickHouse`.
