# A slow node fetched the commits of its own backlog (behind-1)

**Found by** an independent, model-run test. One of three nodes was a minute behind when the stream fell quiet. It fetched up to 3,276 of 20,000 repos, and apps got snapshots in place of their commits.

**Cause.** A stream that had been behind for a minute was no longer awaited if another relay was sound. The three relays each carried other hosts, and one had caught up. The second guard went by commits that had *arrived* within 15 s, and the backlog's were older.

**Fix.** [One rule](../waiting-before-a-fetch.md), in which a relay stands in for another only for the hosts that it carries. Its cost is there.

**Tests.** `TestDelaySeeds` 2 and 6, and `shard.TestHowLongStreamsAreAwaited`.
