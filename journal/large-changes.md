# A large change is written ahead, published small, and drained

**Problem.** A 2 GB repo is six million records and, with Larkfeed, about twelve million app rows. They must
appear at once and stall nobody. One batch of that size stops the store for seconds, and is too large for a
log entry anyway. Half of all records are in repos too large for one entry, so this is the main path of a
backfill and not a corner.

Records and feed items were easy: they go under a new ID and one row points to it. App rows are not, because
counters and index entries of all repos interleave.

| Option | Verdict |
|---|---|
| Stage each row as a row, then copy and delete it | Three writes to the LSM for each, when these rows already dominate a backfill. Not built. |
| Write index entries in place, hidden until the repo is loaded | Works for a first load only, not for counters, and an abandoned attempt leaves rows all over the keyspace. Not built. |
| Stage sorted 32 KB batches, then drain them (kept) | A stage costs the LSM one row for each 1,000. Draining is applying the batch. |
| Stage the same, then build a table and `Ingest` it | Built as a store-level benchmark: `internal/store/rival_test.go` in 8278d83. |

Both ways placed 12M rows beside 15,000 small batches a second, unpaced and without Raft, on an 8-core
virtual machine. Three runs each, one way after the other and not alternating:

| Changes | Way | CPU, µs a row | Small batches' p99, ms | Their worst, ms | Flushes |
|---|---|---|---|---|---|
| One of 12M rows | Drain | 3.0-3.1 | 928-970 | 1,059-1,123 | 9 |
| | Ingest | 2.2-2.4 | 1.5-1.7 | 30-67 | 6 |
| 400 of 30,000 rows | Drain | 2.7-2.8 | 7.2-7.8 | 12-13 | 15 |
| | Ingest | 4.4 | 1.3-2.2 | 6-7 | 801 |

Each wins somewhere. Ingesting is clearly better for the one huge change. For the common size it takes 60% more
CPU, because every table overlaps the memtable and forces a flush, and it fills level 0 with small files.
Draining was kept alone: it is better where the rows are, and it is only log entries, whereas each replica
would have to build its own table and make the ingest atomic with its applied index. The price is visible in
`resync-race`, where other repos' worst lag is 1.1 to 3.2 s. If huge repos become common, add ingesting for them.

**Commits during a drain.** Holding the repo's commits until its stage had drained would have cost a large
busy repo many seconds of lag. They go ahead, and a commit that sets or deletes a staged key first drains the
one chunk that holds it. Chunks have disjoint keys, so their order does not matter, and counters commute.
The first idea was a marker row for each overwritten key, which every reader would have had to consult.

**Memory.** The first full-size run grew by 2.0 to 3.1 GB against a limit of 1 GB, with every answer right.
None of it was the change itself, which is sorted on disk. It was a 1 GB block cache filling, and the collector
doubling a heap that held the export's index. With a 128 MB cache the growth was 1,043 MB, and with the
heap allowed a quarter instead of double, 928 to 958 MB.

**Later.** Stages are no longer drained, and a large draft makes several stages in place of a scratch database: see [layers](layers.md).
