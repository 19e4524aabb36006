# Shards stalled for 8 s after the only node with an app's new version was lost

**Found by** an independent, model-run test of the operator's tools (admin-4).

**Cause.** A new leader with older apps tries to pass the lead on. It gave a voter that was down as long as one that was up and catching up.

**Fix.** One that is down gets 2 s. No wait at all would be wrong after a start of all nodes, when a peer may have said hello and not yet sent a ping.

**Cost.** If that node's restart takes over 2 s, the unfinished version is dropped and built again. That took 8 s before.

**Left.** If the new version is already the only built one, or the older program lacks the app, the shard still waits for that node. Going on would cost the app its rows.

**Test.** `cluster.TestAShardWaitsOnlyBrieflyForADownNodeWithNewerApps`.
