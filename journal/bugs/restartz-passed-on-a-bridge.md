# `/restartz` passed while one node was the only way between the other two

**Found by** an independent, model-run test of clients' requests (record-1).

**How it showed.** The link between two nodes of three broke. The probe passed everywhere, and a SIGTERM to the third stopped every shard.

**Cause.** The probe and `drain` counted voters that answered. No report said how they reached each other.

**Fix.** Reports list detours, from version 6 on. Both now ask `picture.goesOn` whether a working voter would still be in touch with a majority. Status names each broken link.

**Test.** `cluster.TestTheOnlyWayBetweenTwoNodesCannotBeSpared`.
