# The keys of dropped copies were compacted again at every start

**Found by** a lead of the independent test of disks. A package test confirmed it.

**How it showed.** A node with less spare room than data compacted the key ranges of every copy that had ever left it, after each start. Later tables lie across those ranges, so that was real work, and it freed nothing.

**Cause.** Only memory said that a range had been compacted.

**Fix.** The node notes that in a row of its own. The row is deleted when the copy is dropped again.

**Cost.** One more kind of row, which is not replicated and which other versions ignore. Copies that were dropped before are compacted once more.

**Test.** `replica.TestADroppedReplicaFreesAFullDisk`.
