# A limiter with a long window that refuses with 503 passed for one outage after another

**Found by** the independent test of this round's fixes.

**How it showed.** In the budget's model, a host that allows 30 requests a minute refused 14 to 21% in the hour after its first minute. One that allows 10 refused over half. 0.5% is promised.

**Cause.** A 503 counted as a refusal only with successes in between, and such a host has none until its window ends. Each window was a new outage, with a dozen probes. Once the limit was learnt by chance, each trial forgot it again.

**Fix.** A limiter serves the same number each time (`budget/quota.go`). When a host that was down has served that many again, one more request goes alone. If it fails, the number is kept to, and tried again after 1, 4, 16 and 64 windows.
Those hosts now refuse four requests in that hour.

**A wrong step.** Setting the pace from two equal counts also passed the test. But 9 of 600 hosts that went up and down at fixed intervals then stayed slow after they were well, and a trial of the pace costs too many refusals to be made early.
The present rule never touches the pace, and none of the 600 stays slow.

**Cost.** The first window still costs a dozen refusals. A window of an unusual length is taken for the next usual one, so 45 s is used to 75%. A limit that is lifted can go unnoticed for 64 windows. A new owner learns it afresh.

**What is left.** A limiter that serves between its failures is [put to trials](unwell-host-taken-for-a-limiter.md) of about ten refusals each. In its first hour a token bucket of two requests a second refuses 0.9%, one of a request a second 1.3%,
and one of 30 a minute 3 to 5%. A sliding minute refuses 1.7%, as do 3,000 in five minutes, whose replies overtake each other.

**Cheaper trials were tried, and not kept.** Two failures among a trial's first six replies brought the old pace back, without learning it again. The figures are for the hour after the first minute, with three seeds each.

| Limiter | Refused | With cheap trials | With 429s, and so no trials |
|---|---|---|---|
| Bucket of 1 a second | 1.2 to 1.3% | 0.47 to 0.53% | 0.17 to 0.29% |
| Bucket of 2 a second | 0.8 to 0.9% | 0.31 to 0.34% | 0.17% |
| Bucket of 30 a minute | 2.9 to 5.3% | 1.4 to 3.2% | 0.66% |
| Sliding, 60 a minute | 2.0 to 5.0% | 2.0 to 4.5% | 0.54 to 0.60% |

The first row was used to only 93 or 94%, so the test still failed. And of 300 hosts with no limit that went on failing 15% of requests after an illness, 4 were still slow five minutes later, where none had been.
Nothing shows that a fix is impossible. The last column says that it would also have to change how a slow limit is probed.

**A second form lost too** (fb0bede). Only a pace with twenty successes running was kept, and only after two failures running. With `BenchmarkModelledHosts`, the bucket of one a second
refused 1.3% of its whole first hour for 2.1%, and was used to 93.5% for 95%. The window of five minutes refused 2.5% for 1.45%, and two of thirty recovered hosts stayed at half their pace.

**A third form is kept.** Both earlier ones forgot the pace and then tried to get it back cheaply. This one does not touch it: a trial begins by sending at twice the pace, and two failures end it.
It lasts a quarter as many requests as the host has just served running, so a host that still fails at random seldom ends it by chance. With a fixed eight requests, 2 of 300 such hosts stayed slow; now none does.

A trace showed that the windows had other causes. A trial could come before any pace had been learnt, and so threw away each window's lesson. And a counted window was spent faster each time, which one that slides cannot follow.

| Limiter; the hour after the first minute, six seeds | Refused before | Doubling first | Also those two fixed |
|---|---|---|---|
| Bucket of 1 a second | 1.2 to 1.3% | 0.37 to 0.43% | the same |
| Bucket of 2 a second | 0.8 to 0.9% | 0.28 to 0.58% | the same |
| Bucket of 10 in 10 s | 1.5 to 1.9% | 0.55 to 0.91% | the same |
| Bucket of 30 a minute | 2.9 to 7.1% | 0.9 to 1.7% | the same |
| Sliding, 60 a minute | 1.9 to 4.9% | 1.9 to 4.2% | 0.11% |
| 3,000 in five minutes | up to 1.8% | up to 1.8% | 0.02% |

| Also tried | Why not |
|---|---|
| After a refusal, lower the ceiling by one request for the cycle's length | Deep buckets gained a little, and the bucket of one was used to only 83 to 93%. |
| No trials above five requests a second | 4 of 300 hosts that had been unwell were still slow after five minutes. Only those with a window of minutes are spared now. |
| Spread a counted window over its first half | Our windows drift against a host's that follow the clock, and in the second hour 1.9% were refused. |

A deep, slow bucket still passes 0.5% in its first hour, which at 30 a minute is nine refusals. It hides a pace that is too high for minutes, and each refusal takes only 2.5% off.

**Tests.** `budget/quota_test.go` and `budget/odd_test.go`.
