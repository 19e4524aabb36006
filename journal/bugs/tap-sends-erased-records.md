# Tap's channel sent an erased person's records after the erasure was done

**Found by** the independent test of the outlets. A client that had been away got all the person's posts. If the app had failed on one of them, that one came again for ever, and the `deleted` event waited behind it.

**Cause.** The hub keeps rendered events in memory, and nothing took them out when their entries left the log.

**Fix** (`internal/tap/audit.go`). The hub reads each shard's count of erasures once a second. When one rises, its clients have 2 s to ack past that place in the log. Otherwise the hub stops, and the next one reads the log as it now is.
The report of an erasure waits for that, and for the 3 s of a lease after it, since another node may hold a batch. A connection checks its lease before each write. The write that counts an erasure also moves the log's head,
so a new hub cannot read from a replica that still has the entries.

Taking just that repo's events out of the queue would have missed pages that were read ahead, the tails, and batches on other nodes.

**Cost.** One confirmed read a second for each shard while a hub runs. With clients that are behind, each round of erasures repeats the events without an ack, and a large change starts again.

**Test.** `TestAfterAnErasureTheChannelSendsOnlyTheDeletion`.
