# A sink whose row was still empty skipped what had been acked

**Found by** the independent test of the feed: after a failed first start and a trial on another database, the sink had 1 of 101 records. The review of the change log saw the same for one worker's row in an older copy of the database.

**Cause.** The sink makes its rows before it connects, and an empty cursor means the last ack. It looked for another user of the consumer only if it had no row at all.

**Fix.** No worker acks until all have stored a cursor. So while any row is empty, an ack can only be someone else's, or this database's own lost future. Before its first commit a worker asks whether
the consumer has acked, and stops if so. It asks after the feed has opened, so no ack slips in between. Refusing a consumer that merely exists would lock out a sink that crashed before its first commit.

**Cost.** One request for each new worker, which needs every shard. A copy of the database from the sink's first moment is refused, and must start again.

**Tests.** `TestAWorkerWithoutACursorDoesNotStartAfterAnAck`, `TestNoWorkerAcksUntilAllHaveCursors`.
