# A node that could call nobody stayed ready

**Found by** an independent, model-run test of clients' requests (record-2).

**How it showed.** A firewall dropped one node's own connections. `/readyz` passed while it failed every read, its Tap client hung, and status named no node.

**Cause.** The controller's call to the node counted as contact.

**Fix.** The node calls the controller twice a second, and all members if that fails. If none answers for 3 s while the controller still calls, it is unfit. That fails the probe, closes its consumers and shows in the status.

**Test.** `cluster.TestANodeThatCanCallNobodyIsNotReady`.
