# A mirror with a full disk could not be backed up

**Found by** the independent test of the operator's tools.

**How it showed.** The command waited a minute, and failed with an error that named no cause.

**Cause.** A backup begins with a write, which records it as a base and clears the logs of purged accounts. A full disk takes no write.

**Fix.** A whole backup of such a shard goes on without that write, and so cannot be a base. If the logs still hold a purged account it refuses, since the backup would keep that account, and names `--salvage`.

**Test.** `TestAFullDiskIsBackedUpUnlessThatWouldKeepAPurgedAccount` in `internal/engine`.
