# The mirror said "live" while every shard was stopped

**Found by** an independent, model-run test of clients' requests (record-3).

**How it showed.** 82 s after two nodes of three died, `staleness.live` was true.

**Cause.** Only the leaders that answered were added up, so a shard with none had nothing behind.

**Fix.** `live` needs a report from every shard, and no recovered shard that lacks repos. It can be false for one sample while a lead moves.

**Tests.** `virtual.TestStoppedIsNotLiveSeeds`.
