# Questions about an all-active host kept its repairs waiting

**Found by** the independent test of the latest fixes to hosts. The fix in [listing-calls-every-account-active.md](listing-calls-every-account-active.md) caused both.

**How it showed.** A host whose `getRepoStatus` alone gave 502 got no repair and no listing. A slow host with no stated limit got 500 questions at once, 17 minutes of its allowance.

**Cause.** Four failed questions had the host taken for down, and each probe went to the next question. An unknown allowance was taken for 100 requests a second.

**Fix.** The owner asks one question itself before each part, and queues nothing if that fails. A part has 64 repos while the allowance is unknown.

**Still open.** Questions that are already queued when the method begins to fail, or that have another reason, can hold up a host in the same way (`virtual.TestQueuedQuestionsThatFailHoldUpNoRepair`, expected to fail).
The questions also meet limits that a small host's first load did not reveal: on one node and with a tenth of the traffic, `stampede` has 0.57% of its requests refused, against 0.41% before them and a limit of 0.5%.

**Cost.** One more request for each part. A busy host with no known limit is asked about 64 repos in six minutes, not 600.

**Tests.** `virtual.TestStories` ("only getRepoStatus fails ...") and `sweep.TestAHostWithNoKnownLimitGetsSmallParts`.
