# A restore never ended if a node's disk was replaced

**Found by** the list of known issues.

**Cause.** Each shard was loaded on a node chosen at the founding, and the restore waited for that id for ever. It also waited for ever for a shard whose only copy had been on that disk, and for a membership group that had lost its majority.

**Fix** (`internal/cluster/restore.go`). A shard is loaded on the first of its nodes that has not been given up, or else on the restoring node. If a disk has been replaced, all other nodes answer, and a group still has no leader after 30 s,
the restore fails and names the group and the node. The backup is a stream, so that shard cannot be loaded again. A node that is only down is still waited for.

**Test.** `cluster.TestARestoreEndsWhenADiskIsReplaced`.
