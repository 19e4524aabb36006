# A refusal came as an empty answer

**Found by** an independent, model-run test of reads (reads-17).

**How it showed.** Status 200 and nothing, for a search on a mirror without posts, and for a `GET` of 10,001 counts.

**Cause.** The search never asked what is kept. `URL.Query` drops what it cannot parse, and everything above 10,000 parameters.

**Fix.** The search gives `CollectionNotMirrored`. Every JSON route refuses a query that cannot be read whole.

**Tests.** `larkfeed.TestARefusalIsNotAnEmptyAnswer`, `server.TestAQueryThatCannotBeReadWholeIsRefused`.
