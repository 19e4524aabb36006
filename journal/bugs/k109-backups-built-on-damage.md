# Backups built on a damaged one (K109)

**Found by** reading, when backups in a bucket were built.

**How it showed.** After a bit flipped in a stored record, a week of backups said "Saved", and none could be restored.

**Cause.** A backup of changes read only the small rows of its base.

**Fix.** It reads all of the base first, and sends a damaged shard whole. At first a chain was read at most every 20 hours, so damage still spoilt that many hours of more frequent backups. Now each backup reads it.

**Cost.** Each backup downloads as much as a restore. That was not timed.

**Test.** `flippedRecordInTheBase` in `virtual.TestWritersOfOneBucket`.
