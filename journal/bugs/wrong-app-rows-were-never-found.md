# A wrong app row was never found

**Found by** the list of known bugs (K106).

**How it showed.** A value that is changed before its checksum is made, as by bad memory during a merge, was served by that replica for good.

**Cause.** Nothing signed covers an app's rows, and replicas were not compared.

**Fix.** From cluster version 6, a third pass of the scrub compares digests of 4,096 rows with one peer. They leave out whatever a merge may drop. A row that differs is read eight times on all replicas.
If it stands still, and most have another value, this replica is rebuilt.

**Rejected.** Digests at one position of the log, as etcd has them. Every replica would hold a snapshot for the hours that a shard takes, and erased rows with it.

**Tests.** `engine.TestAReplicaWithAWrongAppRowIsRebuilt`, `TestReplicasThatAreWrittenToDoNotSeemToDiffer` and `layers.TestMergesChangeNoFingerprint`.

**Still open.** A row that the leader computed wrongly is alike everywhere. For records, see [wrong-record-under-a-sound-checksum.md](wrong-record-under-a-sound-checksum.md).
