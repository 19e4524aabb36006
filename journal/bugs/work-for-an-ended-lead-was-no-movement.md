# A busy node was called broken after it gave a lead away

**Found by** an independent, model-run review of the seeds that fail now and then.

**How it showed.** `TestOneNodeBehindSeeds` 7000001 and 63100502: "it has stopped applying commits".

**Cause.** The ended lead's calls still queued in the app for over five seconds. They applied nothing, so the node seemed to stand still.

**Fix.** Every commit that has been through the apps counts as movement.

**Test.** Those seeds failed 2 and 4 of 6 runs before, and none after. `TestABusyNodeThatGivesALeadAwaySeeds` plays both.
