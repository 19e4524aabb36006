# An empty node that older peers refused could not run their program

**Found by** a lead of an independent test. This round's new format had caused it.

**How it showed.** A new machine was started with the new program beside nodes of format 2, and exited. Their program then refused its directory, although it held no data.

**Cause.** `cluster.json` is written with the node's id before any peer is asked, and had format 3.

**Fix.** It has format 2 until the node is a member. Format 1 stays shut out, as it would not keep the record of the log's extent.

**Cost.** None.

**Test.** `cluster.TestANodeThatNeverJoinedShutsNoEarlierProgramOut`.
