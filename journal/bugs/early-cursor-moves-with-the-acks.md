# Going back to an early cursor skipped most changes

**Found by** the independent test of the feed: 91 of 2,881 commits came.

**Cause.** A connection without a cursor handed out zero positions for the shards that had yet to send a page. Zero means "the last ack", so such a cursor moved as the acks did.

**Fix.** A cursor starts from the position that each shard resolved. For a shard that has not answered it holds the time of asking, and the shard saves which ack it gave
in answer. If that is gone and a later connection has acked, the cursor lapses, or with `replace=true` everything in that shard is replaced.
Holding cursors back until all shards are open would have let one shard without a leader stop every sink. Zero positions in saved cursors still mean the last ack.

**Cost.** One more write when a consumer opens without a cursor, and some bytes in such a cursor.

**Tests.** `feed.TestGoingBackToAnyCursorBringsWhatFollowedIt` and `TestACursorThatLacksAShardLapsesOnceAnotherConnectionHasAckedThere`.
