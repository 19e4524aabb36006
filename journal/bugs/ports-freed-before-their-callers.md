# A test's ports were freed while its last node still called them

**Found by** the full CI, in one of two runs: `engine.TestAMemberHealsWhicheverFileIsDamaged`.

**How it showed.** The test's first node refused to start, because another cluster "has a member at this address".

**Cause.** The node was right. Cleanups run last first. The engine's tests register the first node's `Close` before they reserve ports, so the ports were released while that node ran.
It went on greeting its stopped peers, and a parallel test that drew one of those ports founded a cluster there. The wrong guess was a race in founding, but the two clusters' ids differed and the test had started only one node.

**Fix.** `testenv.FreePorts` holds a port past all of its test's cleanups. Two more of the kind: `clustertest` closed one node's socket while the others ran, and the engine's `freeAddress` reserved nothing.

**Test.** `testenv.TestAPortIsKeptThroughCleanupsThatWereRegisteredEarlier`. The collision itself was not seen again.
