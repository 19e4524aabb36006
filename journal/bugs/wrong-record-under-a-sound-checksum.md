# A record that had changed under a sound checksum was served (K106)

**Found by** the list of known bugs.

**How it showed.** A bit that flips in a memtable, the block cache or a compaction was served for up to a week, with a CID computed from the wrong bytes. A fold then copied it to all replicas.

**Cause.** Each checksum on a record's way was made anew by the next layer. Only the scrub went back to the signed root.

**Fix.** From cluster version 6, the leader sums each row, with its path, and each pack as it writes them. Every read and every fold tests that sum, and a failure starts the usual repair.
Readers that compare a CID skip it, so a repair still gets the sound records of a damaged pack.

**Cost.** Five bytes for a row of about 130, seven for a pack, and a CRC-32C for each read. Nothing is rewritten at the raise: an older pack gets its sum at its next fold.

| Other ways | Why not |
|---|---|
| Store each CID | 32 bytes on a record's 80, and it finds no more. |
| Rebuild the root at each read | No tree node is stored, so that reads the whole repo: seconds for the largest. |
| Read two replicas | It doubles each read, and does nothing for a single node. |

**Tests.** `store.TestNoFlippedBitInAStoredRecordIsReadOrFolded` and `engine.TestARecordThatChangesInTheStoreIsRepairedAtItsFirstRead`.

**Still open.** Only the root shows a row that is lost or stale, a record that the leader spoilt [while packing it](../refused-records.md#summing-at-verification-k106) (`TestARecordThatWasStoredWrongIsNeverServed`), or a flip of the one bit that says a row has a sum.
