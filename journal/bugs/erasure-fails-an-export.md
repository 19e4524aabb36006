# Erasing a large repo while it is being exported fails the export

**Open.** **Found by** reading, in the independent test of the clients. A package test confirms it; it was not shown on the programs.

**Cause.** Half a minute after the order, the repo's records leave the log. If the export is in the middle of that repo then, the rest cannot be read. A repo whose turn comes later is left out, and does no harm.

**Why it is not fixed.** The first rows are in Parquet files by then, perhaps closed ones. Going on would publish a part of an erased person's repo as a whole one. So the export fails, removes its files, and must be run again.
A fix needs the command to spool each large repo until its last part, and a frame that withdraws it. It was not tried.

**Test.** `TestAnExportOutlastsTheErasureOfTheRepoThatItIsReading`, which is expected to fail.
