# A shard read as behind on frames that it had had

**Found by** `TestAShardIsBehindWhileItsStreamIsInterrupted`, in 6 to 8 of 96 runs side by side.

**Cause.** Not the silent relay, as was guessed: the test failed before any interruption too. A dump showed the position at the ring's head, and the index at its first entry.
A replay had overtaken the live connection. `Behind` went by the age of the entry at the index, which only the next batch would have skipped. A real leader asks for that batch at once, so the harm was a moment's delay of repairs.

**Fix.** `Behind` and the next batch share one notion of what is unread. 384 of 384 runs pass.

**Test.** `firehose.TestFramesThatAShardHasHadDoNotMakeItBehind`.
