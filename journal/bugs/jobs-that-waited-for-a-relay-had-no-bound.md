# Jobs that waited for a relay or a lookup had no bound

**Found by** an independent, model-run review of the main job.

**How it showed.** With 3M repos on 1,000 hosts a node had up to 80,000 goroutines. Most were first loads that waited to ask a relay, or for a lookup.

**Cause.** The dispatcher stops counting a job whose host keeps silent. It could not tell that from a job that had not turned to its host yet, so each host could have 1,024.

**Fix.** A job says when it waits for another server. Once a pool has 2,048 such, a queue that has one starts no more. See [the options](../loads-in-runs.md#the-bound).

**Cost.** A repo that has its key can wait behind one of its host and class that has none.

**Tests.** `TestJobsThatWaitForAnotherServerAreBoundedAndHoldUpNoOtherHost`, `TestFewJobsWaitForAServerThatIsOnlySlow`.
