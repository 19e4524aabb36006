# ClickHouse kept the record keys of accounts that the sink had forgotten

**Found by** reading the fix of sinks-5.

**Cause.** The rows that mark records as deleted had to stay: they outrank a late insert, and the parts that the mutation has yet to reach.

**Fix.** The commit notes them. An hour later the sink looks for rows that they outrank. If there are none it deletes the markers, and otherwise those rows again.

**Not chosen.** `atmirror_erased` is read by every query, and cannot take millions of accounts.

**Tests.** `a_forgotten_account_leaves_no_text` in `TestSessionsOnClickHouse`.
