# Damage outside every shard's rows stopped all erasures, with no alert

**Found by** the independent test of the operator's tools.

**How it showed.** A bit flipped in a table that held only a node's own rows. Its compactions failed for good, so no wipe ended. The node looked healthy.

**Cause.** Damage led to action only if a shard's live rows could not be read. Writing an own row again does not help, since a compaction must still read the old one.

**Fix.** The own rows only note progress. If a damaged table has nothing else, they are all cut out unread, and a new pass begins. A wipe that has lost its row begins again, and is not taken for done.
For any other place, `DiskDamaged` is raised once compactions have failed on damage for a minute.
The independent test of that fix showed that a pass meets the damage too seldom for this. So a step that fails raises `ErasingStuck` until a pass ends whole, and a pass that has failed is repeated after a day.

**Cost.** Such a node repeats its scrub and one wipe. With damage that stays, a node begins a pass daily, where it did so every three weeks.

**Left.** Damage in a table that mixes own rows with others, or that only a compaction reads, is reported and not healed. The cure is an empty disk.
Later, a node with peers was made to rebuild the shards in such a table, one at a time until compactions pass (`engine.TestDamageThatOnlyACompactionReadsIsHealed`).

**Tests.** `engine.TestAnErasureOutlastsDamageInTheNodesOwnRows`, `engine.TestAWipeThatDamageStopsSaysSo`, `store.TestAPassThatLeftFilesOutIsReportedUntilOneIsWhole` and `scrub.TestCompactionsThatKeepMeetingDamageAreReported`.
