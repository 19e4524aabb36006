# An app that was never live parked repos in an empty shard

**Found by** the independent test of the outlets. A second app failed on one stored record, so it stayed loading. Yet it parked repos that
arrived in a shard that had been empty, and with the earlier program that shard stood still.

**Cause.** A shard that had no repos took an app's first version for live, whatever the other shards held.

**Fix** (`shard/apps/registry.go`). Only a shard's first leader does so, that is, in a new mirror. Any later version waits to be promoted.

**Cost.** An app that is added to an older mirror without repos is live about a second later. If it fails before that, it stays loading and parks nothing.

**Test.** `TestANewAppIsNotLiveInAShardThatIsEmpty`.
