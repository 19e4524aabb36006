# A second sink on the same tables deleted the first one's rows

**Found by** the independent test of the feed. A sink for likes ran beside one for posts. When an account came back, its replacement deleted the posts too, with no word.

**Cause.** The only sign of another writer was a key violation, and different collections never collide.

**Fix** (`client/postgres/owner.go`). The consumer that writes `repos` and `records` marks its rows in `atmirror_cursors`, and `CreateRecords` refuses any other. A consumer that has committed nothing
is also refused if the tables have rows, which covers a sink of the last release that has left no mark. Of two such sinks that already share tables, the second to start is refused.
A mark without a cursor makes way, so a start under a mistyped name locks nobody out.

Refusing every other row in `atmirror_cursors` would have stopped apps whose sinks write tables of their own in one schema. A table just for the owner would have added a step to starting again.

**Cost.** One `ALTER TABLE` at the first start, which rewrites nothing. To go on under a new name, the old name's rows must be deleted. An app that calls `WriteRecords` without `CreateRecords` has no check.

**Tests.** `TestTheTablesHaveOneConsumer`, `TestAConsumerThatCommittedNothingDoesNotKeepTheTables`.
