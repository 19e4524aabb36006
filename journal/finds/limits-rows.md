# The fixes for issue 73, tried at 39947b2a

No wrong or lost row was found. Three finds are stops or errors.

`BIN=<the programs> SRC=<the checkout> ./run.sh PATTERN` runs a case and its control. `CHDB` may name an installed copy of the project's chDB front.
The harness is that of `public`. `rows_test.go`, `lake_test.go` and `queries.py` are new.

## rows-1: a crash still stops the sink, if a table's partition is a column with a default

- **Promise:** `docs/reference/clickhouse.md` (K179). A table that counts or copies rows is repaired if its view reads `changes`, no view reads it, and the sink may read `system.parts`.
- **Trigger:** `day Date DEFAULT toDate(arrived_at)` with `PARTITION BY day`, and a view that does not give `day`. The engine is killed at an insert into `changes`.
- **Result:** the sink ends, and asks for a refill by hand. Its last message blames the table's engine. Only an earlier warning has the cause, ``Unknown expression or function identifier `day` ``.
- **How often:** 3 of 3. **Control:** `PARTITION BY toDate(arrived_at)` is mended, 3 of 3.
- **Cause:** `complete` in `client/clickhouse/blocks.go` evaluates the partition key over `rowsOf`, which has only the columns that the view gives. `MATERIALIZED` columns should fail likewise (not run).
- **Command:** `./run.sh Rows1`

## rows-2: so it does if the view writes `changes.did`

- **Promise:** as for rows-1.
- **Trigger:** `SELECT changes.did AS did, changes.sign AS sign FROM changes`, and the same kill.
- **Result:** the same stop, after ``Unknown expression identifier `changes.did` ``.
- **How often:** 3 of 3. **Control:** `FROM changes AS c` with `c.did` is mended, 3 of 3.
- **Cause:** `rowsOf` puts a subquery without a name in the table's place. `mend` does the same for sums (not run).
- **Command:** `./run.sh Rows2`

## rows-3: "each account's newest record" is an internal error on the view, and not on a plain export

- **Promise:** LAKE-1, and the issue's row for public-5: the documented statement gives right answers on the DuckDB that can be installed today.
- **Trigger:** `SELECT did, (SELECT rkey FROM records r WHERE r.did = a.did ORDER BY rkey DESC LIMIT 1) FROM (SELECT DISTINCT did FROM records) a`, or the same with `LATERAL`. No fault is needed.
- **Result:** `INTERNAL Error: Failed to bind column reference`, on DuckDB 1.5.1. The last release's statement has it too, so it is no regression.
- **How often:** 3 of 3. **Control:** the same query of a plain export answers, 3 of 3.
- **Cause:** DuckDB's own optimizer. After `SET disabled_optimizers = 'top_n_window_elimination'` the view answers. `QUALIFY row_number()` and `DISTINCT ON` work as they are.
- **Command:** `./run.sh Rows3`

## What held

- `run outlets`: 15 of 15. public-3 passed five times running.
- `clients/run.sh fuzz` was exact without faults. It was also exact with `FAULTS=node,db,chcrash,recover SHARDS=8 SEED=73`, which drew two faults of nodes, two recoveries and two crashes of ClickHouse, but none of PostgreSQL.
- `HeldCrashes`: 32 kills of the engine within 500 ms of an insert into `changes`, with four workers. In one run the sink was also killed 15 times. A partitioned copy, a collapsing table, counts and sums all ended with the right totals.
- `HeldOrder`: collapsing and replacing tables that depend on the order of an update's rows were right after two crashes. A view with `ARRAY JOIN`, `now()` and a TTL was mended. An emptied part keeps its number through a kill.
- `HeldRivalsOnRealStores`: two commands with kills, pauses and an erasure, on MinIO, on MinIO with Object Lock, and on SeaweedFS. The downloaded view was exact, and no present file of records had the erased account.
- `HeldAsOf`: behind a slow link, with one busy account, the view said `loading`. Its `as_of` followed the data to 27 s old.
- `HeldLease`: leased files outlasted an erasure, a kill and a restart, and went once the lease was deleted. `erase` named the consumer.
- `HeldTwentyErasures`: the records' files grew from 4.4 MB to 8.9.
- `queries.py` (after `KEEP=<folder> ./run.sh MakeLake`): of 36 queries, all but rows-3's equalled those of a table. On three copies that lacked files, none gave a wrong answer.

## The changed tests

No successor is less strict.

| Test | Verdict |
|---|---|
| `TestTheRefusalOfAWorkerWithoutACursorEmptiesNothing` | It wanted no plan, which was clients-4. Now it wants the exact plan, which deletes nothing, for more cursors. |
| `TestEveryQueryGivesOneTrueStateWhileRivalsDieAndCompact` | Unchanged in effect. Only its new sibling, for a store that takes both of two writes, lets the view go back. It allows that by any distance, and the guide does not say that it can happen. |
| `TestSessionsOnClickHouse` | All cases remain, and the old ones still count 12 writes. Six are new. |
| `TestAQueryNeverBuildsItsHashTableFromTheRecords`, `TestTheFilesOfAReplacedManifestStayForItsQueries` | Stricter. |
| `plan_test.go`'s model | Only new fields. It still calls `plan`, so it does not model `planWithin`. |

## Leads, from reading only

- Jetstream's `reached` is the least head plus a minute, and `logsAt` ignores a failed `AdvanceLog`. After any loss, an idle shard that can be read but not ticked could give a sound cursor `CursorTooOld`.
- `Age.note` adds two seconds for each heartbeat, which stands for one. A commit among buffered heartbeats could have an `as_of` that is too new, and no `loading`.
- A real ClickHouse server loads tables in the background after a start. If `system.tables` does not yet show a view among `changes`' dependencies, `sendToViews` returns as if there were none.
- `erase` says that a folder keeps rows for "up to twice its --keep". A lease can keep them for a day.

Not tried: a folder that the last release's own program wrote, DuckDB on a bucket, and a DuckDB after 1.5.1. conda-forge lists `duckdb-cli` 1.5.3, but its `libduckdb` was not served.
