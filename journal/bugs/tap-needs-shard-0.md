# Tap's channel sent nothing while shard 0 had no majority

**Found by** the independent test of the core, with two of five nodes killed. The feed went on for nine healthy shards. Nothing was lost.

**Cause.** All clients share one queue, and the lead of shard 0 decided which node keeps it.

**Fix** (`internal/tap/attachment.go`, `audit.go`). A node that gets no answer asks the leader of the first shard that gives one. That hub does not start, and stops, if an earlier shard answers it.

No single group now keeps two hubs apart. Each takes the consumer over in every shard, as before, but one with a full queue reads nothing and would not notice. It could then send a returning client an event whose successor the other hub had sent.
So a hub asks its shards every second, and before it takes a client. If any does not confirm that, it starts again from the saved acks.

**Cost.** The channel pauses for 5 to 10 s as shard 0 is lost, and each new connection takes about 5 s until it is back. A client that connects just after another shard has lost its leader can restart the hub, which repeats the events without an ack.

**Tests.** `TestTapSendsTheOtherShardsWhileShardZeroHasNoLeader`, `TestAClientKeepsItsConnectionWhileTheHubMovesAwayAndBack` and `TestAHubThatAnotherHasOustedServesNoNewClient`.
