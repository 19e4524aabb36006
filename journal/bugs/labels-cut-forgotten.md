# A restart forgot that a labeler's stream had lost its start

**Found by** an independent, model-run test of clients (feeds-3).

**How it showed.** After a restart, `queryLabels` answered 200 with 260 of 6,000 labels.

**Cause.** That the listing still had to make up for the stream was known only in the follower's memory, while the saved place had moved past the gap.

**Fix.** The place has that fact, from cluster version 6 on, and a new follower takes it up. Holding the place back would have needed no new field, but each reconnect would then have heard of the loss again and ordered another pass, so a long listing might never have counted.

**Test.** `labels.TestARestartDoesNotForgetThatAStreamLacksItsStart`.
