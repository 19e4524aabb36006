# One id of Tap's named two events after an erasure

**Found by** the list of known bugs, and shown by the test of those. Six events had no ack, the first one's account was erased, and five ids then named other events. A client that drops repeats by id lost them.
The independent test of the clients then showed that a late ack of an old event counted for the new one with its id, so any client could lose a bystander's records.

**Cause.** Ids are counted as the log is read. A second reading that lacks a repo gives its numbers to what follows. Damage to a copy did the same to a backfill.

**Fix** (`internal/changelog/slots.go`). The write that erases entries past the consumer's ack, or that finds a copy damaged, also shifts the consumer's ids by more than a reader can have used. A reader with the old shift is stopped at its next page from the store.

The shift is kept apart from the ack. Added to the ack, it could be overtaken by a hub that still counts from before. A stub with each erased entry's count would not do, since a load's count depends on the deleted copy.

**Cost.** Events without an ack come again under new ids, so a client that drops repeats by id handles them twice. With 64 shards, each has room for two million shifts below 2^53.

Restores had [a like bug](tap-ids-after-a-chain-of-restores.md).

**Tests.** `TestNoIDNamesAnotherEventAfterAnErasure`, `TestDamageGivesANumberedConsumersItemsNewIDs`.
