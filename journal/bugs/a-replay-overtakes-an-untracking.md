# A replay has an untracked account's records until its purge ends (audit-6, open)

**Found by** an independent, model-run test of the core. The fix for [a crowd of readers](a-crowd-of-readers.md) caused it.

**How it shows.** A Jetstream client that connects with a cursor after `untrack` has returned gets the account's recent records, for as long as the purge takes: up to a second for 40,000 records.

**Cause.** A new reader begins in the tail, which has log entries and no states. The order is confirmed with the state, but its entry is logged with the purge.

**No fix is built.** These are left to try:

- Log the hiding with the order, as `logStatus` does for a parked repo. Consumers would get one more status.
- Have the joiners' barrier say whether a purge is under way, and send them to a replica if so. That needs a new field in the reply.
- Answer the order only after the purge. That misses a tombstone's purge.

**Test.** `virtual.TestNoReplayHasTheRecordsOfAnAccountThatWasJustUntracked` is expected to fail.
