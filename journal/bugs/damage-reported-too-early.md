# Damage that was reported once was neither healed nor alerted

**Found by** the independent test of the operator's tools.

**How it showed.** A node started without one blob file, passed `/readyz` and was not rebuilt, and every backup failed. A lone node with a damaged block of its change log
healed its repos, raised no alert, and could not be backed up.

**Cause.** A file is reported once, and the shards in it are then read. That reading gave up if a replica was not ready, as none is at a start. It also stopped at the first bad block,
and a lone node took that for records.

**Fix.** The reading is tried again until the replica is ready. It takes the scrub's own steps, which go on past damaged records and report any other row.

**Cost.** None.

**Tests.** `engine.TestAMemberHealsWhicheverFileIsDamaged`, `TestALoneNodeReportsWhatElseADamagedFileHeld`.
