# A new column broke the lakes of the last release

**Found by** reading what had changed since the sixth release, for [version 8](../version-8.md). It was never released.

**How it showed.** In a folder that the sixth release had written, the view could not be made, and the first compaction panicked. In the other direction, that release's compaction would have read `first_seen_at` as the row's version, and dropped live rows.

**Cause.** `first_seen_at` went in before `version` while the lake was unreleased, and rows are read by the number of their column. No pin covers Parquet files.

**Fix.** A file without the column is converted as it is read. The view names its columns, so DuckDB gives null for a missing one. A writer raises the folder's `layout` when it takes over, which shuts the older program out.

| Option for the view | |
|---|---|
| `union_by_name` | It opens every file, also those that no manifest lists and a sweep may delete. Not built. |
| Rewrite the old files at once | Terabytes, and no view meanwhile. Not built. |
| **`schema`** (kept) | 0.81 s against 0.85 s for 3M records (`BenchmarkView`, three runs each on busy cores). Unlisted files are still not opened. |

**Cost.** The last release cannot take a folder back.

**Tests.** `TestAFolderOfLayout1KeepsItsRecordsThroughACompaction`, `TestAWriterShutsOutTheReleaseOfLayout1` and `TestTheViewReadsFilesOfBothLayouts`, on a folder that the sixth release wrote.
