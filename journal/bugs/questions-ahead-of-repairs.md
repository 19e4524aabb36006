# Questions about an all-active host kept its repairs waiting

**Found by** the independent test of the latest fixes to hosts. The fix in [listing-calls-every-account-active.md](listing-calls-every-account-active.md) caused both.

**How it showed.** A host whose `getRepoStatus` alone gave 502 got no repair and no listing. A slow host with no stated limit got 500 questions at once, 17 minutes of its allowance.

**Cause.** Four failed questions had the host taken for down, and each probe went to the next question. An unknown allowance was taken for 100 requests a second.

**Fix.** The owner asks one question itself before each part, and queues nothing if that fails. A part has 64 repos while the allowance is unknown.

**That fix fell short.** Questions that were already queued when the method began to fail, or that had another reason, held up a host in the same way.
Now, once a host's questions have failed for 5 s, every second or third first asks `getRepo` for an account that nobody has (`hosts/knock.go`). If that is answered, the question's failure is not held against the host.

| Other ways | Why not |
|---|---|
| Take `getLatestCommit`'s word, as after a 500 | After any outage, the method that knows less would decide on takedowns and purges. |
| Knock after the first failure | A limiter that refuses with 503 was no longer learnt, and refused up to four times as many requests. |
| Knock before every question | Its independent test found that a limiter with no burst then served each knock and refused each question, for good. |
| Knock only at `getRepo` | A host may fail for any account that it lacks. After a failed knock the listing is tried. |
| Count the question's failure all the same | After an outage, the mix passed for such a limiter, and the host got a request every ten seconds. |

**Later** the knock was replaced: [each method goes down by itself](../one-procedure.md#what-was-kept), and routine questions have a class of their own.

**What was left until then.** Questions that hang each keep one of the four places that repairs use for 30 s. Behind a part of 60, repairs took 8 min 10 s.

**The first fix also caused two bugs**, which the independent test of the late fixes found.
- One account whose status failed stopped all questions, if it was alone on the listing's last page. The owner now tries three accounts, from earlier pages if need be.
- Parts of 64 were too slow for 40,000 repos on a host with no limit and 250 ms away: a round took 21 minutes. A part now has as many as the host would answer in six seconds, going by the last.

**Cost.** One more request for each part. A busy host with no known limit is asked about 64 repos in six minutes, not 600. While the method fails, five questions cost two more requests. After an outage of everything, two more probes may pass before the first knock.

**Tests.** `virtual.TestQueuedQuestionsThatFailHoldUpNoRepair`, `virtual.TestOddHosts`, `virtual.TestStories` ("only getRepoStatus fails ..."). In `sweep`: `TestAHostWithNoKnownLimitGetsSmallParts`, `TestPartsGrowAtAHostWithNoKnownLimitOnlyIfItKeepsUp` and `TestAnAccountWhoseStatusFailsStopsNoOtherQuestion`.
