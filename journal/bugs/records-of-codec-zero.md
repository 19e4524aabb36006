# A record of the codec 0 was "damaged" for good

**Found by** an independent, model-run test of reads. One account signed a record whose CID has the codec 0. Its repo was then damaged on every replica, and everyone's searches, listings and exports failed.

**Cause.** A stored record begins with its codec, and a zero there also meant "only the CID is kept".

**Fix.** A zero now means that only before a valid CID, so nearly all such records read as they were stored. The rest are 36 bytes that look like a CID. From cluster version 6 they follow the byte 0x80, which is no codec. Until the raise, such a commit parks its repo and says why.

A new leader reads each damaged copy again, and so does one that is about to mark a copy. The repo's filters say where a record must be, and the signed root proves the reading. No host is asked, since it may be dead.

**Not chosen.** Refusing the codec would leave stored copies damaged, and a valid repo out of the mirror.

**Cost.** One reading of each damaged copy after an election.

**Tests.** `TestRecordsOfCodecZeroAreKeptAsSigned` and `TestCopiesThatAnEarlierReleaseMisreadHealWithoutTheirHost` in `shard`. The store's random tests now draw such records.
