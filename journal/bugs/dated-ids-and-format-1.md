# Taking ids from the date broke consumers of format 1

**Found by** the independent test of the feed's latest fixes, on the first release's data. [That fix](tap-ids-after-a-chain-of-restores.md) of this round caused all three.

**An upgrade refused every consumer** with `Restored`, if the first release had ever restored the mirror. Format 1 has no change log, so an old restore looks new to the log.
The fix had begun to mark every consumer whenever the log saw one. It is again the consumer's own row that decides (`internal/changelog/consumers.go`).

**Tap's channel was silent after a backup of format 1 was restored,** for a second for each 31 KB that it had ever acked in a shard. Its ids were moved to the date for a first ack,
which was then replaced by a byte position far ahead. The shift is now worked out from the ack that stays.

**A backlog of format 1 came at 2 MB a second** over all shards after a restore, and live events waited behind it, since each of its bytes took an id.
A restore gives every event a new id anyway, so from then on that log's ids are counted by event, like any other's (`internal/changelog/send.go`). An upgrade alone keeps them.

**A lead that was no bug.** Records that `--tap-collections` leaves out take ids too, so a restored mirror passes over at most two million a second. They must, or a change of that filter would give one id to two events.

**Tests.** `changelog.TestAnUpgradeStopsOnlyTheConsumersThatARestoreOfFormat1HadStopped`, `TestAConsumerOfFormat1GoesOnAtTheDateAfterARestore` and `TestABacklogOfFormat1TakesASlotForEachEventAfterARestore`.
