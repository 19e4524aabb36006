# A backup never ended while another node kept restarting

**Found by** the independent test of the promises, with a node killed every 20 s.

**Cause.** A backup waits for the half minute of grace after a purge's ack. Each leader counted that from its own start.

**Fix** (`internal/backup/source.go`). The backup tells each leader how long ago it saw the acks, and the leader counts that too. A shard that was silent at the backup's start is asked at its second try.

**Left.** Without a backup, the entries of purged repos still wait for a lead that lasts half a minute. An erasure does not.

**Tests.** `engine.TestANewLeaderDoesNotBeginABackupsGraceAnew` and `cluster.TestABackupTellsEachLeaderHowLongItHasWaited`.
