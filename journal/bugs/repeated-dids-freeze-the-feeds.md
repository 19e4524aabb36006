# A hundred Jetstream clients froze a node's feeds

**Found by** the independent test of the outlets. Each client asked for one DID 10,000 times and hung up. Feeds then got nothing of that shard for over a minute, and the node ignored SIGTERM.

**Cause.** The list was sorted and not compacted, so the DID had a million watchers. A reader left by scanning all watchers of each of its DIDs, under the lock that every reader of the shard needs.

**Fix.** The list is compacted. That alone would leave the cause: clients with the same 10,000 different DIDs still cost the square of their number. So the tail now notes where each watcher
is, and removes it by moving the last into its place. Leaving costs a reader's own DIDs, whoever else is there. A map for each DID would be simpler, but `publish` walks these lists for every commit.

**Cost.** Eight bytes for each wanted DID.

**Tests.** `TestACrowdOnOneDIDLeavesWithoutHoldingTheTail` (milliseconds; before, it was still going after 30 s), `TestWatchersLeaveInAnyOrder`, `TestARepeatedDIDCountsOnce`.
