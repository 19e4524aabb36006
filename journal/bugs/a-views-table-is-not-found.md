# The ClickHouse sink waited for a table that does not exist

**Found by** a rerun of the case outside-4, whose control failed too. The bug was never released.

**How it showed.** With a materialized view in the embedded server's database `default`, the sink retried for ever: it "cannot see" `.inner.daily`.

**Cause.** To run on servers before 26.6, the sink had begun to work out the name of a view's table from the view's UUID. That database shows no UUID.

**Fix.** The server's own answer comes first. A pattern selects those columns, so an older server leaves them out, and only then is the name worked out.

**Test.** `so_is_one_in_the_default_database`. The test for older servers now hides those columns.
