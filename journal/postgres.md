# The PostgreSQL sink

## Keeping a second sink out

With an epoch, the newest sink wins, and two under a supervisor take turns for ever. With only a compare-and-swap on the cursor, both
are right but keep rolling each other back; the test that throws the lock away shows it. With only an advisory lock, safety rests
on the session, which a pooler breaks. So the lock chooses who works, and the cursor check keeps the data right.

## An empty database on an old consumer

Connecting without a cursor means "from the last ack". A new database under a used name would silently lack all before that.
Dropping the consumer for it would let a test run destroy production's place, and a random name would leave orphans that pause
backfill. It refuses, and says what to do.

## COPY, straight into the table

The usual way is a COPY into a staging table and an upsert from there. Exactly-once delivery makes that needless: a create is known to
be absent. A batch is reduced to one net write for each record, and only updates and deletes look a row up. A key violation then
means that something is broken, and stops the sink. On real-sized repos this gave 146,000 records/s beside 149,000 for a bare COPY, so
the staging design was not built. On one huge repo it gave 133,000 beside 189,000; that time includes the mirror writing the
whole change to its log before the first byte can be sent.

## NUL

`jsonb` refuses `\u0000`. A `json` or `text` column would keep it, but every JSON query would then parse each row, and could fail on that one.
So `record` has U+FFFD, and the few rows that differ carry the exact text beside it.
