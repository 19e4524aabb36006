# After a restore, a cursor of format 1 stopped the sink

**Found by** the independent test of backups, and the review of the change log, by reading.

**Cause.** Such a cursor has its cluster only in its checksum, so a restored mirror took it for a damaged one, and said `InvalidCursor`.

**Fix.** The checksum is also tried with the id of the backup's cluster. A first try went by the cursor's shape alone, and so took a stranger's cursor too.

**Test.** `TestACursorOfFormat1RecoversFromARestore`.
