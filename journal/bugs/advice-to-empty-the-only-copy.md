# An error told a lone node's operator to empty its directory

**Found by** a lead of the independent test of disks.

**How it showed.** With a damaged `raft/identity.json` a node exits, and said only "empty the whole data directory to rejoin as a new node". A lone node has nothing to rejoin.

**Cause.** The advice was written for members. Seven errors shared it, or said the like.

**Fix.** None of them asks to delete anything: each says to keep the directory and use an empty one. The data store repeats the node's id, so the error for that file gives the text that mends it.
The node does not write that itself, since the file is what shows that the log and the store belong together.

A later lead showed that a flipped byte can leave the file readable, with another format, node or cluster. Those three errors now give the text too, each with the condition under which it is right.

**Cost.** None.

**Tests.** `replica.TestTheAdviceForADamagedIdentityLosesNothing` and `replica.TestEveryFlipInTheIdentityIsHarmlessOrGetsAdvice`.
