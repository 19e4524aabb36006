# A page index hid every row from ClickHouse

**Found by** an independent, model-run test (public-1).

**How it showed.** `WHERE cid = …` counted 0 rows of an export.

**Cause.** For a column without bounds, parquet-go still writes a page index, which says that each page has only empty strings. Its newest release, 0.34.3, has the same lines.

**Fix.** `table.End` writes the footer again without any page index, for manifests too. A follower that takes over a folder of layout 1 marks its files of records, and rewrites them one at a time when their partition has nothing else to do. [The options](../lake-readers.md) has the others that were tried.

**Cost.** No reader can skip pages, only row groups. An old folder is rewritten once, a quarter of it for each `--keep`.

**Tests.** `TestClickHouseFindsRowsByEveryColumn`, `TestNoFileHasAPageIndexWithoutBounds`, `TestAFolderMendsTheFilesOfLayout1`.
