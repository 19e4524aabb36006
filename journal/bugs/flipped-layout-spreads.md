# One flipped bit in a node's copy of the layout spread to the cluster

**Found by** the third independent test of the operator's tools.

**How it showed.** The layout's version in one `cluster.json` went from 10 to 90. That node ignored every later layout, so a rebuild stopped half way. After a restart of all, every node had the false one, and shards had no leader.

**Cause.** The file had no checksum, and nodes take the layout with the highest version from each other.

**Fix.** The file has a checksum from format 3 on. A node whose file fails it [starts over](damaged-member-never-starts.md) if its peers can spare it, and otherwise refuses to start.

**Cost.** A flip that would have done no harm now costs a rebuild, or stops a lone node. A file of format 2 is believed once, at the upgrade.

**Its test found that a flip in a peer's address emptied the node, which then never started:** the address went into the note of whom to join. Only a peer that has answered is now kept from such a file.
A flip that breaks the JSON still stops the node, now with advice.

**Test.** `cluster.TestMistakesAreRefusedWithTheirCause`, `engine.TestAMemberHealsWhicheverFileIsDamaged`.
