# Exact counts in ClickHouse, which has no transactions

## The problem

A review counted 133,388 likes into ClickHouse, killing the consumer up to five times.

| Recipe | Count |
|---|---|
| Insert, then save the cursor | 137,371 |
| The cursor as deduplication token | 133,729 |
| The cursor as a row of the inserted block | 133,388 |

Tokens fail because a cursor fixes what follows for each repo, but not how shards interleave or where messages end.
The third recipe passed, but that test had no late insert, no rival, no large repo and no materialized view.

## Options

Only the last was built. The others fell to an argument, and have no figures.

| Design | Why not |
|---|---|
| The cursor in the block | A killed sink's insert can land after its successor has read the cursor. A repo of two million records has no cursor inside it, and would be one block. |
| The same, with the batch's number as token | The table takes one of two rivals, but each view judges the token by itself. A view that got no rows from the winner could take the loser's. |
| Versioned rows and `FINAL` alone | Right for `records`, but a view sees every repeat. |
| A fixed `query_id` as a lock, and a condition in the insert | The embedded engine could not test it. A view that a crash leaves one block behind has no way to get that block. |
| A table for each batch, moved in by `MOVE PARTITION` | Writes once, but views fire only on inserts. |
| **Stage, commit, publish** | Chosen. It writes each row twice. |

Once a batch is in the server and one commit row has named it, its content is fixed, and so a token means what it should.
Staging also gives a large repo somewhere to wait, and lets the server work out what a `replace` takes back.

## What shaped the details

- **A token is noted before its part is stored.** `strace` shows the write to the deduplication log, and the part's rename 0.3 to 0.8 ms later.
  A crash in between would leave a token with no rows. So the sink's own tables use versions and no tokens, and a commit is read back, and takes the next number if it is missing.
  A user's summing view has only the token, and this hole stays open for it. Nothing in SQL tells a spent token from a batch that gave the view no rows.
  Rebuilding users' tables after each crash would close it, at the price of reading every record, and of emptying tables that may hold other data. The hole was not hit in a test.
- **One sequence of commits for all workers.** With one for each, a change in their number would need an atomic write to several. A commit is two small queries, so workers queue only for those.
- **The lease is a courtesy.** Without it two sinks would be exact but would keep overtaking each other.
- **After a restore, every record is taken back by a row.** `TRUNCATE` is quicker, but views would not hear of it, and a late one would empty the new load.
- **An erased account's keys stay.** A mutation finishes part by part, so deleting the markers with the records could show a record again for a while.

## Wrong guesses

- A test's view that calls `throwIf` into a `Null` table did not fail the insert. It needed a real table.
- The tests' front first gave chDB binary rows after the statement. That worked until a timestamp held two newline bytes, where its client takes the data to end. Rows now go through a file.
- A deletion's marker first kept the old record, which the views never show. The erasure test found it on disk.
- A purge's deletes were first skipped after netting. If the account returned in the same run, a delete and a create netted to an update, and views lost the record. A second reader found that; they are now skipped before.
