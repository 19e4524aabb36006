# A disk held work up, and nothing said so

**Found by** the third independent test of the operator's tools.

**Out of inodes.** Writes waited, but there was no `DiskFull`, and a backup failed after a minute. The flag followed the free bytes alone. It is now also set while a write waits after `ENOSPC` or `EDQUOT`.
`engine.TestADiskThatRefusesWritesIsFullWhateverItsFreeBytes` shows it.

**Low on space.** An erasure's wipe and a change of collections waited, with no reason given. The wait is right, since both write before they free anything.
The erasure's report now names it (`engine.TestAnErasureSaysThatItWaitsForSpace`), and the `DiskLow` alert names both. The progress of `collections` names the nodes (`engine.TestAChangeOfCollectionsSaysThatItWaitsForSpace`).
