# A host that was unwell for seconds stayed slow for hours

**Found by** the independent test of this round's fixes. The fix in `limiter-that-answers-503.md` caused it.

**How it showed.** A host with no limit answered 85% of requests with 503 for 11 to 26 s. It then got 0.22 requests a second, long after it was well.

**Cause.** Its failures were taken for refusals, and each cut the pace. That was taken back only if failures went on. Otherwise the pace had to stand for 600 requests before it rose.
An outage or a new owner also kept the slow pace and forgot where it came from.

**Fix.** A limit that rests on failures is put to trials (`budget/shedding.go`): it is forgotten, and comes back if 4 of 8 requests fail within 10 s.
The first trial comes after a minute, once the host serves four requests running. Each that finds the same rate puts the next off four times as long, but under 0.2 requests a second for at most four minutes. A new owner knows that a trial is owed.

**Wrong guesses.** Trials at a fixed interval would cost a slow limiter over 0.5% of its requests for good. Twelve failures running were taken for an outage, so each trial at a ten-second window lost
the limit, and 2% were refused. An outage must now also last 75 s. A host that kept relapsing passed two trials at the lowest rate in 4 of 200 seeds.

**Cost.** About ten refusals for each trial, of which the first hour has four. From its tenth minute to its seventieth, a limiter of 1 or 2 requests a second refuses 0.3 to 0.8% (before: 0.1 to 0.4%), and one of 30 a minute 1 to 2%.
A limiter of this kind that turns to failing everything is called down after 75 s.

**Tests.** `budget.TestAHostThatFailedMostRequestsForAWhileGetsItsPaceBack` and `TestAHostThatKeptRelapsingGetsItsPaceBack`. `TestTrialsOfALimiterThatRefusesWith503BecomeRare` guards the other side.
