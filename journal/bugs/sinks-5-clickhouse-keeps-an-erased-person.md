# ClickHouse keeps an erased person after a restore

Found by an independent, model-run test of the connectors.

- **How it showed:** The text stayed in `atmirror_records`.
- **Cause:** Forgetting lost accounts only added markers, and the new consumer never hears of the erased one.
- **Fix:** Forgetting ends with a mutation that removes their content and handles. The markers, with the records' keys, stay: without them a late insert would bring rows back, and `atmirror_erased` cannot hold every account.
- **Test:** `a_forgotten_account_leaves_no_text` in `clickhouse.TestSessionsOnClickHouse`.
