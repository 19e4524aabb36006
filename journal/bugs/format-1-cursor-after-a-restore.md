# After a restore, a cursor of format 1 stopped the sink

**Found by** the independent test of backups, and the review of the change log, by reading.

**Cause.** Such a cursor has its cluster only in its checksum, so a restored mirror took it for a damaged one, and said `InvalidCursor`.

**Fix.** A lone cursor of that shape counts as some other cluster's. With `replace=true` a restored mirror answers `Restored`, at which the ready sink starts again. No shard ever goes on from it.
A first try also took such pieces among joined cursors, where a damaged one would have been passed over. An existing test caught that.

**Test.** `TestACursorOfFormat1IsToldOfARestore`.
