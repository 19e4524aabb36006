# A refused start made the later upgrade from format 1 delete the Raft log

**Found by** the independent test of the operator's tools.

**How it showed.** The new program was tried on a node of a running cluster of format 1, was refused, and the old one ran on. At the real upgrade the node called its log damaged, and deleted its sound files.
With all three nodes so treated and then killed, confirmed commits were lost.

**Cause.** The log is opened before the peers are asked, and that writes `raft/synced`. Format 1 does not know that file, and trimmed the log files that it named.

**Fix.** While `cluster.json` has format 1, that program can still run, so a start makes `raft/synced` anew. The format is raised before any group runs. This also mends directories that an earlier refused start has touched.

**Cost.** A directory that format 2 ran on without rewriting `cluster.json` has its log's end unchecked at that one start, as format 1 always had.

**Test.** `cluster.TestAnUpgradeFromFormat1IgnoresWhatARefusedStartLeft`.
