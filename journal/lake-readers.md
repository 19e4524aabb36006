# What a reader of the lake can rely on

An independent, model-run test read the files with another engine, from copies, and on weaker stores. These are the choices behind the fixes in `bugs/`.
Times are from three cores of a busy machine, in one to three runs.

## The page index

| Option | Verdict |
|---|---|
| True bounds for `cid`, `record` and `cbor` | One line. But the library then puts two whole values of each row group into the footer, and holds them until the file ends. Records of a megabyte that compress well would make that unbounded. Not built. |
| No index for those three columns | By reading, parquet-go's own reader takes the indexes to be contiguous. Not built. |
| A newer library | 0.34.3 has the same lines. |
| **No page index** | Chosen. Nothing is sorted, so pages had little to skip. |

## The view

| To stop a join's filter | Verdict |
|---|---|
| `SET disabled_optimizers` | It is not stored with a view, and changes the reader's other queries. Not built. |
| The cross product that checks the files | My first guess. The filter goes through it. |
| **A semi join on an expression** | Chosen. An anti join and a left join stop it too. |

One `glob` of two patterns lists the second only while the query runs, as `strace` showed. A file could then arrive after it had been missed. So there are two.

| | Before | After |
|---|---|---|
| A query of 3 million records (bare files: 505 and 593 ms in those runs) | 676 ms | 803 ms |
| Of 200,000 (117 and 183 ms) | 160 ms | 290 ms |
| Planning with 40,000 files | 3.3 s | 4.0 s |
| Memory for a scan of 5 million | 199 MB | 205 MB |

Only DuckDB 1.5.1 could be installed.

## The mark and the age

The mirror keeps no history of its reasons: it reads the shards' headers when it is asked.

| Option | Verdict |
|---|---|
| A new connection for each batch | The age would be exact, since `caught_up` is. But every batch would be read from the log on disk, and the consumer would mostly be away. Not built. |
| The node tells when it was last partial | It would have to sample too, and older nodes could not. Not built. |
| **Date a batch by its last changes, mark it if they came late, and ask as changes arrive** | Chosen. |

A change is late if it took a second longer than the quickest of its connection, which takes out the difference of the clocks.
A heartbeat moves the time on by two seconds at most, since it may have waited in a buffer. While the node says `unknown`, the time stands still.

**Left:** a spell of being partial can be missed if it falls between two questions, which are 250 ms apart if the node answers quickly, and the batch ends within a second of it.
While the command is behind, `as_of` is that of the shards in its last message, and others can be older. Such a batch is `loading`.
