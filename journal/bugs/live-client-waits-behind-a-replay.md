# A live Jetstream client waited behind a crowd that replayed the log

**Found by** an independent, model-run test of the connectors. With 1,200 clients replaying, a live one got commits 16 to 24 s late.

**Cause.** A large commit takes a live reader out of the shard's tail, to read from a replica. All readers without a consumer shared one line for such calls, so each of its pages waited behind the whole crowd.

**Fix.** Readers that have yet to reach the tail have a line of their own.

**Cost.** Twice as many such calls can be under way.

**Left.** A crowd that was live, and then falls behind together, still shares the live line. A wait in either line is still taken for a shard that is down, which is charged more memory.

**Test.** `feed.TestALiveReaderThatLeavesTheTailDoesNotWaitBehindAReplayingCrowd`.
