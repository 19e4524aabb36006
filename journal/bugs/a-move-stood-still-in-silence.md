# `remove` and `drain` could wait in silence

**Found by** independent, model-run tests of the operator's tools (ops-6) and of broken links.

**How it showed.** `remove` of a live node gave no answer while another was down. `drain` gave none under 3 of 13 sets of broken links.

**Cause.** The planner rightly moves no copy while another of its group is missing. `drain` knew three such reasons by name, and `remove` none.

**Fix.** Both now watch their progress, whatever the cause. If no place, copy or lead has left the node for 20 s, no replica is being built, and the status has problems, they fail with those problems. The order holds.

**Cost.** A script that counted on `remove` outwaiting another node's long absence now gets 409 `StillNeeded`, and must ask again or watch the status.

**Tests.** `cluster.TestARemovalThatWaitsForADownNodeSaysSo`, `TestADrainThatABrokenLinkHoldsUpSaysSo`, `TestARemovalBesideADownNodeEndsOrSaysWhyNot` and `TestASlowCopyIsNoStandstill`.
