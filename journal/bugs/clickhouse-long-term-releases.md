# The ClickHouse sink could not run on the long-term release 26.3

**Found by** checking each setting and statement against ClickHouse's source and changelog.

**Cause.** `system.tables` has `target_database` and `target_table` only from 26.6 on, and every batch read them. Also, until a fix of March 2026, `deduplicate_insert_select = enable_when_possible` ignored the token of an unsorted query, so on 26.2 views would count a repeated batch twice.

**Fix.** A view's table is read from its statement. An insert with a token asks for deduplication outright, and all others turn it off.

**Left.** No server of 26.3 or 26.8 has been run. Older ones are refused by name at the first query.

**Tests.** `a_views_table_is_found_as_in_26_3` and `no_setting_is_newer_than_26_2` in `TestSessionsOnClickHouse`.
