# A flipped byte on a leader stopped a rebuild

**Found by** the independent test of disks.

**How it showed.** A new disk's snapshot failed at the same block for ever, with no alert. Once a client had met the damage, the shard had no leader for 30 s, and the snapshot still failed.

**Cause.** The source told only the receiver. It kept the failed snapshot's view for resuming, and each try renewed it. That view held up the source's own rebuild,
and the receiver went back to it although another node led.

**Fix.** A read error ends the snapshot and is reported as damage. Discarding a replica ends the snapshots that it is sending. A receiver takes a new snapshot only from the leader.

**Cost.** None.

**Tests.** `replica.TestASnapshotThatMeetsDamageIsTakenFromTheNextLeader` fails without the fix. So does `engine.TestDamageThatASnapshotMeetsIsHealed`, where the damaged node has a peer.
A lone node heals without the fix, since the data store reports the damage too.
