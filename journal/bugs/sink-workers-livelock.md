# A sink's workers met in the same deadlock again and again

**Found by** the independent test of the outlets. Four workers that counted posts by topic had committed none of 40,000 after two minutes.

**Cause.** The victim's error also rolled back the other workers. All then began together, from the same cursors.

**Fix** (`client/postgres/turns.go`). After a deadlock, a serialization failure or a lock timeout, the workers write one at a time for a minute.
To let the winner commit would also make way, but at one transaction for each deadlock.

**Cost.** For that minute the sink writes at one worker's speed.

**Test.** `TestWorkersThatDeadlockTakeTurns`.
