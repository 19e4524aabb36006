# Parquet that stays current

An export is a snapshot. DuckDB answered every ad hoc question about one in seconds, but whoever wanted current answers had to write a follower.
`export --follow` is a third sink (`client/lake`). It shares the sinks' following, workers and rewinds, and the export's table writer.
All times are from three cores of a busy machine, in one or two runs.

## The format

| Option | Verdict |
|---|---|
| Iceberg | `apache/iceberg-go` 0.8 is there, but conda-forge has no `iceberg` extension for DuckDB, so nothing here could read it back. |
| Delta, DuckLake | conda-forge has neither extension. |
| A view over all the files, which keeps each key's newest row | It holds every key in memory, and fails when a compaction deletes a file that it has listed. |
| A list of files from a query | DuckDB refuses a subquery or a lateral column as a table function's argument. Tried. |
| `SET VARIABLE` from a manifest, or `IMPORT DATABASE` | The view is then pinned: it grows old, and fails once its files have gone. The second also runs SQL from the bucket. |
| **A manifest whose column type lists the files** | Chosen. |

DuckDB takes the columns of a glob from its first file, and folds `typeof` while it binds. A filter on `filename` with a constant is applied before any file is opened.
So manifests are named by a falling number, and the view filters by `typeof(m.files)`. Each query binds the newest manifest once, and lists the data afterwards.
`TestAQueryOpensOnlyTheFilesOfTheNewestManifest` puts unreadable files beside the real ones. If a later DuckDB stopped pruning, the filter would still hold for rows, and a query could fail on a swept file. Only 1.5.1 was tried.

**Not tested: DuckDB on a bucket.** conda-forge's `httpfs` is unsigned, and DuckDB refuses to load it. The bucket's test reads a downloaded copy.

## Commits and rivals

A manifest is the whole state, and is created only if its number is free: by `link` in a directory, and `If-None-Match` in a bucket. A store that ignores the condition is refused at the start.
The backups' way, without conditional writes, would have let two followers publish in turn, and the view go back in time.

Old manifests are swept, so a paused follower could find its next number free. Hence each commit also lists the manifests.
A file's name has the term of its session, and a sweep spares later terms. The lease only keeps rivals from taking turns.

## Compaction

| Option | Verdict |
|---|---|
| Fixed partitions by DID | Each batch writes thousands of files. Not built. |
| Sorted runs, merged by size | The last merge is one job of 5 TB, and so is each erasure. Not built. |
| Partitions by hour | A delete or an erasure does not say which hours to rewrite. Not built. |
| **A tree of partitions by the DID's hash, each handing its rows to 16 children at 4 GB** | Chosen. Nothing is sorted, a job reads about 4 GB at most, and an erasure rewrites one path. |

The customer's size is modelled with the real planner, and numbers in the place of rows (`go test ./client/lake -run WorkAndFiles -full -v`).
It assumes 175 bytes a record, an even hash, and 200 deletes or updates in 3,000 commits a second.

| 27 billion records | A leaf is rewritten at one tombstone in 256 rows | **In 1,024** |
|---|---|---|
| Times that the first load writes a row | Not noted | 4.9 |
| Rows written a second afterwards | 20,000, before any leaf's turn had come | 110,000 over a week |
| Most files | 55,000 and rising, when stopped on day 5 | 23,000 |
| Most tombstones | 111 million and rising | 53 million |

I first chose 256 from averages. The model showed that all leaves fill in step, so the peak counts.

By arithmetic from the figures below:

- **Steady:** 110,000 rows a second are a sixth of a core and 19 MB/s. A lasting 15,000 commits a second would be five times that.
- **First load:** 29 core-hours for the feed, and 44 for compactions. The root is one job at a time, so it needs 11 hours whatever the workers. The view is right meanwhile, but an erasure waits behind that backlog.
- **A query** holds up to 53 million tombstones, which is 13 GB, however little it selects. That is the design's weakest point. Deletion vectors would need an index of every row's place.
- **An erasure** rewrites at most four partitions, which is about two minutes of CPU.

## Measured

| What | Small | Large |
|---|---|---|
| First load, two workers (`BenchmarkLake`) | 298,000 records/s for 200 repos, at 4.2 µs of the command's CPU | 352,000 for 2,000, at 3.9. A plain export took 3.1. |
| Compaction in place, of 200,000 and 3 million rows | 667,000 rows/s | 799,000 |
| Dividing | 486,000 | 659,000, in 780 MB |
| A query of the view, and of the bare files | 168 and 134 ms | 1,244 and 911 ms |
| A commit, with 4,000 and 40,000 files | 17 ms | 118 ms |

At 2,000 commits a second the command took 0.09 cores. The view was at most 15 s old, and 34 s after a kill just before a batch (`BenchmarkLakeAge`). It has not run at 15,000.

| Gap | Cause | After the fix |
|---|---|---|
| Planning a query of 40,000 files took 11.6 s, and of 4,000 0.35 s. | Each name is searched for in the whole list. | 4.2 and 0.28 s. Names have one of 19 initials, and the list is sorted, so the search skips ahead. A quadratic part is left. |
| 12 million records with 2 million tombstones took 2,029 MB and 3.4 s. | DuckDB misjudged the sizes, and built its hash table from the records. | 596 MB and 1.6 s, with `explicit_cardinality`. |
| Reading pages took 45% of the CPU in a test with small files. | The library tries to read a page for each row that is asked for past the end. | Ask for no more than there are. Not timed alone. |

## What the mirror's events do to it

| Event | Effect |
|---|---|
| Hiding, deletion | One tombstone for the account, due in seven days. A return is a new snapshot. |
| Erasure | The same, due at once. The tombstone, which has the DID, ends at the leaf. |
| A restore | Replacements, or else one manifest that retires all files |
| A recovery | The files are read for the lost shards' accounts, whose tombstones are due at once. |
| A backup, an upgrade | None: it is a client of the public feed. The manifest has a layout number. |
| A partial load | The view has the repos that the mirror has, and its column `partial` says why some may be missing (`finds/growth-lake.md`). |

## Tests

Three bugs were planted. The test with rivals caught a sweep that spares no retired file, and tombstones that are listed before their rows.
It missed a merge of small files that drops its tombstones, since it seldom merges. `TestNoCompactionChangesTheView` was written for that, and catches it.
