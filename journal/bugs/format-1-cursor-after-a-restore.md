# After a restore, a cursor of format 1 stopped the sink

**Found by** the independent test of backups, and the review of the change log, by reading.

**Cause.** Such a cursor has its cluster only in its checksum, so a restored mirror took it for a damaged one, and said `InvalidCursor`.

**Fix.** The checksum is also tried with the id of the backup's cluster. A first try went by the cursor's shape alone, and so took a stranger's cursor too.

**Left.** After a backup of the restored mirror is restored in turn, such a cursor gets `InvalidCursor` and not `Restored`, as an independent tester read. It could go on in neither case, but the sink then stops instead of emptying its tables.
Only the backup's own cluster is known by its id. Working the cluster out from the checksum would let a damaged cursor pass among joined ones, so that was not done.

**Test.** `TestACursorOfFormat1RecoversFromARestore`.
