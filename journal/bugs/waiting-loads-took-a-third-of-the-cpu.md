# Loads that waited took a third of a node's CPU

**Found by** an independent, model-run review of the main job, with two slow nodes.

**How it showed.** 33% of the sound node's profile was in `sched.AwaitRoom`.

**Cause.** Each of 9,000 loads and listings woke every 20 ms to see whether the strain had ended. They then all went on at once.

**Fix.** They sleep in the gate, where one timer looks at a bounded number of them. They leave by steps, and a strain that begins meanwhile holds them again.

**Cost.** With thousands held, one whose own strain has ended waits 10 ms for each 256 others.

**Test.** `TestThousandsWaitOutAStrainAtTheCostOfAFew` and `TestALoadThatWaitsForACoreHeedsAStrainThatBeginsMeanwhile`.
