# DuckDB pushed a join's filter through a LIMIT of the view

**Found by** an independent, model-run test (public-5).

**How it showed.** A join with the ten newest records counted 10 rows for 0, on DuckDB 1.5.1.

**Cause.** DuckDB's own fault, which late materialization hides on bare files.

**Fix.** The view ends in a join that keeps every row, of a kind through which that optimizer does not go. [The options](../lake-readers.md) has the others that were tried.

**Cost.** No join or `ORDER BY … LIMIT` narrows the scan any more: 0.81 s against 0.39, and 0.25 against 0.08, for 5 million records. Filters in `WHERE` still do.

**Tests.** `TestNoJoinsFilterPassesALimitOfTheView`.
