# A host's old dates hid a gap, and a commit under a retired key was applied

**Found by** an independent, model-run review of the seeds that fail now and then.

**How it showed.** `TestAccountSeeds/900066` failed in 14 of 20 runs. The relay was down, so the host's own stream was read. A search found seq 33, the connection broke, the key was retired, and the host forgot the frames up to 36.

**Cause.** The next search went by date again, landed on 37, and called that whole, because frame 37 bore an old date.

**Fix.** The stream keeps the cursor whose next frames are due, and a search that lands past it is a gap. The review's patch compared only two searches. A reader that had *read* frame 33 had the same hole, which the test's second case shows.
A host that renumbers upwards now costs one sweep that it did not cost before. The place that a search found is not saved, so a new owner's first search still rests on dates alone.

**Test.** `hoststream.TestOldDatesHideNoGapInAHostsStream`. The seed failed 5 of 6 runs before, and 0 of 6 after.
