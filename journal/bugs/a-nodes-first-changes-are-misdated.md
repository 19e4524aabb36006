# Change.Time could be wrong in a node's first seconds (K111)

**Found by** the random runs in virtual time, as a like that was missing from a trend. That cause was reasoned, not traced.

**Cause.** A node with a wrong clock can lead before any server has given it the date.

**Fix.** Until the node has first asked, a change whose revision is over a minute from the machine's date waits for the answer (`dateChange`).

**Cost.** Such a change waits up to 2 s after a start, and 2 s more for each server that is silent. If none answers, or the revision is wrong in the same way, the machine's date is used.

**Test.** `TestANodesFirstChangeHasTheServersDate`.
