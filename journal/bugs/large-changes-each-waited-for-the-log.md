# Each large change waited for the log (stress-3)

**Found by** an independent, model-run test. One account that made over 100 changes of 64 KB a second made its whole shard 19 to 37 s late, on idle cores.

**Cause.** Such a change puts its ops in a run of the change log. That counted like a pack or a stage, so the repo's next commit waited until the entry was applied. Its frames then took all of the shard's room.

**Fix.** No change reads a run, so up to 16 such changes of a repo may be in the log at once. That is at most 4 MB, as one large change may have had before.

**Not fixed.** A repo that is slow for another reason, such as its app, still fills the room. Moving its frames to the inbox would not do by itself: that write is a step on the same queue, a catch-up holds the queue for 256 commits, and a full inbox skips commits.

**Tests.** `shard.TestLargeChangesOfOneRepoDoNotEachWaitForTheLog` took 18 s without the fix. `TestASlowRepoDelaysOnlyItself` is expected to fail.
