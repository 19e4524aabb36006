# A mirror with a full disk could not be backed up

**Found by** the independent test of the operator's tools.

**How it showed.** The command waited a minute, and failed with an error that named no cause.

**Cause.** A backup begins with a write, which records it as a base and clears the logs of purged accounts. A full disk takes no write.

**Fix.** A whole backup of such a shard goes on without that write, and so cannot be a base. If the logs still hold a purged account it refuses, since the backup would keep that account, and names `--salvage`.

**That missed the usual case,** as the third test of the operator's tools showed. Leads move to the node with room, so a cluster stops with two full disks and a leader that has space.
The backup asked only about the leader's disk. It now asks whether the leader is holding writes for want of room anywhere (`TestAClusterWhoseOnlyRoomIsOnItsLeaderIsBackedUp`).

**Test.** `TestAFullDiskIsBackedUpUnlessThatWouldKeepAPurgedAccount` in `internal/engine`.
