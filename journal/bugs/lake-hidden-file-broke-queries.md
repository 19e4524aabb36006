# One of macOS's hidden files broke every query

**Found by** an independent, model-run test (public-10).

**How it showed.** "No magic bytes found".

**Cause.** `._NAME.parquet` matched `*`, and sorted before the file from which DuckDB takes the columns.

**Fix.** The view's patterns take only the first characters that the follower writes. A first start passes over such files too.

**Cost.** None.

**Tests.** `TestHiddenFilesDisturbNeitherAStartNorAQuery`.
