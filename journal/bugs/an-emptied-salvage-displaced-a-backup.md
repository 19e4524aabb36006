# A salvage with no repos displaced a whole backup (rescue-8)

**Found by** an independent, model-run test of the operator's tools. One flipped bit took a table, and the restore had 0 of the backup's 900 repos. A chosen mirror stayed empty, with no mark.

**Cause.** The later copy won however little it had, and a fill needs the repos' names, which lay in the same table.

**Fix.** A salvage that names a tenth fewer repos than another copy has loaded yields to that one. The restore then needs the list of exclusions, since the salvage's orders are passed over. A chosen mirror that a salvage has left empty keeps the mark `loss`.

**Not chosen.** To fill repos that no row names would bring purged ones back. To yield for any shortfall would give up a day of a large shard for the few tombstones in one bad block.

**Left.** A smaller loss of names is not filled.

**Test.** `engine.TestASalvageThatCannotNameItsReposDisplacesNoBackup`.
