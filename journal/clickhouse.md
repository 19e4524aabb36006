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
  A user's summing view has only the token: see the next section.
- **One sequence of commits for all workers.** With one for each, a change in their number would need an atomic write to several. A commit is two small queries, so workers queue only for those.
- **The lease is a courtesy.** Without it two sinks would be exact but would keep overtaking each other.
- **After a restore, every record is taken back by a row.** `TRUNCATE` is quicker, but views would not hear of it, and a late one would empty the new load.
- **An erased account's keys go.** At first the deletions' markers stayed, keys and all: a mutation finishes part by part, so deleting them with the records could show a record again, and so could a late insert.
  Now one row for the account voids all its versions so far, the view `records` applies that, and the mutation takes everything. The DID stays, as in PostgreSQL's `repos` and in the mirror.

## A crash while the views are being filled

The server keeps a view's token in one file and its rows in another. A crash between the two loses the batch for that view. Nothing promises that the token's file is synced either, so a power cut may do the opposite, and the second copy would count twice.
A client cannot make that exact, since it can see neither state:

| Option | Why not |
|---|---|
| Send again with the same token | Wrong if only the token survived. |
| Send again with a new one | Wrong if the rows survived. Views cannot be chosen one by one, and each may be in another state. |
| Look for the rows | They are summed into others, and a batch may give a view none. No system table lists a plain MergeTree's tokens. |
| Compare the tables' block numbers before and after | Other workers, other databases and the user's own inserts move them too. |
| Fill the user's tables again after each crash | It reads every record, and empties tables that may hold other data. |
| **Notice, compute each view again, and insert the difference; or else stop** | Chosen. |

So the sink trusts tokens only within one run of the server. A `Memory` table names the run, which needs no clock. One commit notes that name before the views are first sent a batch, and another says that they have it.
A session that inherits a batch between the two sends it again, and looks for the name *afterwards*, since a killed sink's insert may still have been running. If the name is gone it makes the table `atmirror_check_views`, finishes its batches so that a comparison is fair, and stops for as long as that table exists.

That table keeps the doubtful batches' rows. The sink runs each view's query on `records`, subtracts what its table holds, and inserts the rest, a view after the one that feeds it.
Emptying and refilling was not built: readers would see short counts meanwhile, a late `TRUNCATE` cannot be fenced, and a view of history would lose it. For that last reason a difference is inserted only if, for every key, the batches' own rows could have caused it.
The insert has a token for the server's run, and reads the kept rows, so a second one is dropped and a late one fails. Other engines still stop the sink.

Most such stops will find nothing wrong: the insert takes many milliseconds, and the hole less than one. A sink that outlives the server knows whether its insert was answered or never left, so a restart that cuts no insert short stops nothing.
The price is five small queries for each batch, and only where there are views. The test makes the crash's state by hand, with a mutation; no real crash was seen to hit the hole.

## Speed

One worker, 32 cores, chDB behind the tests' front, no views, three runs: `go test -tags interop ./interop -run '^$' -bench ClickHouse -benchtime 1x`.

| Load | The sink | Bare inserts |
|---|---|---|
| 11,000 records | 0.6 s | |
| 20,000 tiny repos | 66,000 to 67,000 records/s | 261,000 to 289,000 |
| One repo of 2M records | 154,000 to 187,000 records/s | 314,000 to 368,000 |

The target was 1M a second, or 80% of bare inserts, and is missed. Each row is written twice, which alone caps one worker near half. Several workers were not measured.

## Wrong guesses

- A test's view that calls `throwIf` into a `Null` table did not fail the insert. It needed a real table.
- The tests' front first gave chDB binary rows after the statement. That worked until a timestamp held two newline bytes, where its client takes the data to end. Rows now go through a file.
- A deletion's marker first kept the old record, which the views never show. The erasure test found it on disk.
- A purge's deletes were first skipped after netting. If the account returned in the same run, a delete and a create netted to an update, and views lost the record. A second reader found that; they are now skipped before.
