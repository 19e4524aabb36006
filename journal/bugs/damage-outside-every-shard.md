# Damage outside every shard's rows stopped all erasures, with no alert

**Found by** the independent test of the operator's tools.

**How it showed.** A bit flipped in a table that held only a node's own rows. Its compactions failed for good, so no wipe ended. The node looked healthy.

**Cause.** Damage led to action only if a shard's live rows could not be read. Writing an own row again does not help, since a compaction must still read the old one.

**Fix.** The own rows only note progress. If a damaged table has nothing else, they are all cut out unread, and a new pass begins. A wipe that has lost its row begins again, and is not taken for done.
For any other place, `DiskDamaged` is raised once compactions have failed on damage for a minute.

**Cost.** Such a node repeats its scrub and one wipe.

**Left.** Damage in a table that mixes own rows with others, or that only a compaction reads, is reported and not healed. The cure is an empty disk.

**Tests.** `engine.TestAnErasureOutlastsDamageInTheNodesOwnRows` and `scrub.TestCompactionsThatKeepMeetingDamageAreReported`.
