# A consumer that began now in the lost time was sent nothing back after it had emptied itself

**Found by** the independent test of the outlets. It was refused with `Restored`, and came back with `cursor=empty` and its usual `from=now`.

**Cause.** The backup lacked the consumer, so the restored mirror took it for one that had never acked, and let it begin now again.

**Fix** (`internal/changelog/open.go`). A cursor from before the restore counts as an ack. The refusal waits up to 2 s for the other shards to see that cursor too.

A shard that had no leader meanwhile still began now, as the independent test of this fix showed. It lacks the consumer, so it now follows the shards that have it (`internal/feed/open.go`).

**Test.** `feed.TestAConsumerThatBeganNowInTheLostTimeStartsAgainFromSnapshots`.
