# `backup` replaced a file without `--force`

**Found by** the independent test of backup and restore.

**How it showed.** Two backups of one name ran at once, and the later one silently replaced the other.

**Cause.** The name was checked at the start, and the finished file was renamed over whatever had come since.

**Fix.** Without `--force` the file gets its name by a hard link, which fails if the name is taken. Where there are no hard links it first claims the name with an exclusive create. A finished backup that cannot have its name is kept, and the error says where.

**Test.** `TestABackupSparesAFileThatWasMadeWhileItRan` in `cli`.
