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

## In the packer

A pack got its sum after its records had been cut into columns and compressed, so the sum blessed a bit that flipped meanwhile, or a fault of the encoder.
The writer now keeps a copy of the records, decodes each pack once it has its sum, and compares. A load that fails this is fetched again, and a fold ends the lead.
`pack.TestNoBitThatFlipsWhilePackingGetsASoundSum` flips every bit of every column, and failed before.
Packing took 1,350, 1,810 and 1,520 ns a record against 1,200, 1,480 and 1,310, alternating on a busy machine. That is about 1% of what a load costs in all.

## Stale rows: tried, and still open

A row that is stale or lost has a sound sum, or none to test, so only something that covers the whole repo can show it (`TestARecordThatWasStoredWrongIsNeverServed`).
The trial checked the signed root with each read of a record, from a store in memory, the least of five runs:

| Records | One read | With the root |
|---|---|---|
| 50 | 8 µs | 65 µs |
| 1,300 | 27 µs | 1.3 ms |
| 40,000 | 88 µs | 37 ms |
| 1,000,000 | 85 µs | 0.8 s |

That finds the fault, but the mean repo's reads would cost 50 times as much, and anybody could hold a core for a second with one request. It was not kept.
Two cheaper ways were thought through and not built. Remembering a checked root lets a row go stale after the check, which is the same fault with a shorter wait.
A digest of the rows on top of the packs, in the repo's state, makes each read scan up to thousands of rows, and says nothing of a stale pack.
What would do is a digest for each pack's range of paths, with a small tree of them under the state: a read then tests one range, but each commit reads and writes one more row for each level.
No fault is known to cause a stale row unseen, short of a bug in Pebble or bad memory that hits a key: files, blocks and lost files are all checked. The scrub finds it within a week, and a commit that touches the record at once.
The same goes for a flip of the one bit that says a row has a sum.
