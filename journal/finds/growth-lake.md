# Breaking `export --follow`

The real programs ran against the simulator, and DuckDB 1.5.1 read the folder with the statement that the command prints.
"Equal" means that the view and a plain export had the same count, and the same sum of hashes over all columns.

## Bugs

| Bug | Cause | Fix | Test |
|---|---|---|---|
| A folder such as `did=x/` or `version=2/` gave **wrong rows**: 145 records of one account, for 70 of 70. | DuckDB takes such a part of a path for a column, in place of the file's. | The view turns `hive_partitioning` off. | `TestTheViewTakesNoColumnFromTheFoldersNameAndSaysWhenItIsPartial` |
| Counts were **too low with no mark**, in a first load and after a recovery (102 accounts of 121). | Nothing carried the reasons. | The column `partial`, below | The same, `TestAReasonStaysUntilTheFolderHasWhatTheMirrorLacked`, `TestTheLakeSaysThatItIsPartialUntilLostShardsAreBack` |
| A disk that the command had filled itself **stopped it for good**, with erased accounts still in the view. | A sweep needs a session, which needs room for a manifest. A failed compaction's file took that room. | Without room for a manifest, it first deletes partial files, old manifests and expired files. A start writes nothing that exists. | `TestADiskThatItsOwnLeftoversFillIsCleared` |
| A folder with a backslash was written, and could not be read. | DuckDB takes it for a separator. | It is refused at the start. | `TestAFolderThatDuckDBCannotNameIsRefused` |

## The column `partial`

The manifest has the reasons in a column's type, as it has the files. So a query's mark is of the same state as its rows.

Copying the mirror's present reasons would be wrong: the mirror becomes whole before the folder has the last repos. So a reason is added with the batch after which it was seen,
and goes only when a connection that was made without it has caught up. The feed says that once in a connection, so the command connects again when a reason has gone.

| Source of the reasons | Verdict |
|---|---|
| The header of `listRepos?limit=1` | By reading, it touches only the first shards, so it can miss one that refills. |
| A field in the feed's messages | It would save the new connection, but each shard's reader would have to sample its head again. Not built. |
| **A route, `/v1/partial`** | Chosen. A node of the last release lacks it, which gives `unknown`. |

A backup, hiding and erasure do not touch the mark. A rewind adds `loading`.

**Left:** a result with no rows cannot carry the mark, so `any_value(partial)` is then NULL. A folder whose command has stopped keeps its last mark, and does not say how old it is.

## What held

| Tried | Result |
|---|---|
| Two followers with 1 and 3 workers, killed and paused at random for 25 s | No record twice in any query; equal at the end |
| NaN, bad UTF-8, NUL, deep nesting, floats, records of 1.1 and 6 MB | Equal, and every `record` is valid JSON |
| A repo of 100,000 records, and a repair of 30,000 | Equal |
| Deactivation, takedown, deletion, returns, a rollback, a migration | Equal. The view of accounts had each active one once. |
| Erasure | No row, tombstone or statistic has the DID. Its bytes stay only in other accounts' records, such as likes, and the guide now says so. |
| Narrowing the collections, and widening them | Equal, and marked `collections` meanwhile |
| Three of five nodes lost, with two shards begun empty and four from their last copy | Equal. The mark went from `unknown` through `loss` to none. |
| An older copy of the folder | It caught up, and dropped the accounts that were erased since. |
| Spaces, quotes, `[]*?{}`, `%`, `#` and a newline in the folder's name | Read rightly |
| A prepared statement, run again after its files had gone | Current |
| Another folder's consumer, a dropped one, a changed or bad `--only`, too many workers | Refused, with the cause |

A restore, kills of nodes and a bucket ran only in the project's own tests.
**Not tried:** DuckDB on a bucket, since it refuses the unsigned `httpfs` that is to be had; the guide says so. Nor a cluster with nodes of the last release, or the full size.

## Two earlier fixes

- **K178.** One node was restored three times. Each time, a `seq` from the lost time got a 400, and one from five minutes ahead got `OutdatedCursor`. New ones rose, and going on from one missed nothing. The known gap, a later loss with the same tag, did not come up.
- **K179.** A view with `sumIf`, `uniqIf`, `maxIf`, a bitmap, a nullable `max` and a partition key fed a second view with no key. Both were right after a crash that lost the batch, and after one that kept it.
