# After an upgrade, ClickHouse's views were given a row that cancelled nothing

**Found by** an independent, model-run test of the connectors (clients-6). A like with a float was stored under 886c3343 and deleted after the upgrade. The manual's view then had 0 for the post, and 1 for the empty subject.

**Cause.** The row with -1 was made from the feed's `old`. Records with a float, a new kind of link or a blob with a new field used to come as CBOR, and now come as JSON. During a rolling upgrade a record can also come as JSON and go as CBOR.

**Fix.** The row with -1 is the stored one, wherever the stored row or the feed's lacks JSON.

| One step with 100 deletes, into 10M records in 10 parts, on 3 busy cores | |
|---|---|
| Before | 12 ms |
| Look up every row that goes | 435 ms. Views that use `rev` pay this, as they did (431 ms). |
| Look up only keys that have a row with `cbor` (chosen) | 97 ms |
| Look for floats in the text | Not built: it misses the links and the blobs. |

A database without materialized views pays nothing.

**Others that count by `old`.** Apps get the stored bytes, and their readers skipped floats before too. PostgreSQL and the Parquet files delete by key. A program of the user's that counts `record` and ignores `record_cbor` is off by such records.
The mirror does not know which release sent it a record, so the changelog tells it to start again. So it does for views that d3119853 has spoiled.

**Test.** `so_it_is_if_the_feed_has_a_new_form` in `clickhouse.TestSessionsOnClickHouse`.
