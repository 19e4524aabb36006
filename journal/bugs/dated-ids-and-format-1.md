# Taking ids from the date broke consumers of format 1

**Found by** the independent test of the feed's latest fixes, on the first release's data. [That fix](tap-ids-after-a-chain-of-restores.md) of this round caused all three.

**An upgrade refused every consumer** with `Restored`, if the first release had ever restored the mirror. Format 1 has no change log, so an old restore looks new to the log.
The fix had begun to mark every consumer whenever the log saw one. It is again the consumer's own row that decides (`internal/changelog/consumers.go`).

**Tap's channel was silent after a backup of format 1 was restored,** for a second for each 31 KB that it had ever acked in a shard. Its ids were moved to the date for a first ack,
which was then replaced by a byte position far ahead. The shift is now worked out from the ack that stays.

**Cost, which stays.** In a backlog of format 1 each byte takes an id. So what Tap had yet to read of it comes at 2 MB a second over all shards after a restore, and live events wait behind it.
Ids ahead of the date could be given again by the next restore, which is worse. Dropping the consumer avoids the wait.

**Tests.** `changelog.TestAnUpgradeStopsOnlyTheConsumersThatARestoreOfFormat1HadStopped` and `TestAConsumerOfFormat1GoesOnAtTheDateAfterARestore`.
