# Removing a node that went down before its copies came waited for `--dead-after`

**Found by** the independent test of the operator's tools.

**How it showed.** A fourth node joined, was refused for a wrong flag, and exited. `cluster remove` of it did not return until it was declared dead.

**Cause.** A drain moves a copy only in a group with no move under way, and a move to a silent node never ends. Only a dead node's moves were given up.

**Fix.** A move to a node that is silent and is being removed is called off. The voter that it was to replace keeps its place, so nothing is copied.

**Cost.** None.

**Test.** `cluster.TestANodeThatWentDownBeforeItsCopiesCameIsRemovedAtOnce`.
