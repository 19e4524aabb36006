# A node with a slow clock rejected a commit that waited in an inbox

**Found by** seed 2023 of the runs in virtual time, in about one run of ten.

**How it showed.** A commit came during its repo's first fetch, just before a power cut. The next leader's clock was an hour slow. A repair then folded that commit and two more into one difference. The records ended right.

**Cause.** Until a server has given the date, every sound commit seems to be from the future on such a node. The stream waited for the date, but the pass over an inbox did not, and dropped the commit.

**Wrong guess.** That the cut had fallen between the load and the pass, and lost the flag that asks for one. The log's line about the clock gave it away.

**Fix.** The pass waits too. The seed then passed 120 of 120.

**Test.** `engine.TestANodeThatStartsWithASlowClockRejectsNoWaitingCommit`.
