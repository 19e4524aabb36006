# A replay had an untracked account's records until its purge ended (audit-6)

**Found by** an independent, model-run test of the core. The fix for [a crowd of readers](a-crowd-of-readers.md) caused it.

**How it showed.** A Jetstream client that connected with a cursor after `untrack` had returned got the account's recent records, for as long as the purge took: up to a second for 40,000 records.

**Cause.** A new reader begins in the tail, which has log entries and no states. The order is confirmed with the state, but its entry is logged with the purge.

**Fix.** Such a hiding already took a position in the log. From version 6 the header keeps the last of them, and a new reader from before it goes to a replica, for that shard only.
Before the raise nothing tells, so every new reader that is behind the head goes there, as in the last release.

**Not chosen.** Logging the hiding with the order gives consumers one more status. Answering the order only after the purge misses a tombstone's purge. Reading the states of a whole tail at each barrier lets any stranger cause some 50,000 reads.

**Test.** `virtual.TestNoReplayHasTheRecordsOfAnAccountThatWasJustUntracked`, before and after the raise. The shards of `feed/crowd_test.go` had no version, and now have the newest.
