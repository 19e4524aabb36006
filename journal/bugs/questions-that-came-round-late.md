# Questions to an all-active host came round late, and were refused

**Found by** the independent test of [the questions](listing-calls-every-account-active.md), which saw takedowns found after 12 minutes, and 0.57% of a small `stampede`'s requests refused.

There were five causes. The times are the longest between two questions about one repo, in one run each in virtual time.

| Host | Cause | Fix | Before | After |
|---|---|---|---|---|
| No status methods; 5,000 repos at 10 requests/s | Each question tried both before it read the export's header. | A node remembers what stands in (`hosts/standin.go`). That can confirm or hide an account, but not purge it. | 25 min 41 s | 9 min 19 s |
| No stated limit; 3,000 repos at 20 requests/s | A part was a remainder of the repo's number. The learnt rate changed the number of parts, which dealt the repos anew. | A part is a stretch of a circle, and begins where the last ended. | 12 min 6 s | 6 min 14 s |
| 5,150 repos at 10 requests/s, and a restart | Each part began a tick late, and the delays added up. | A part that is up to 2 s late does not put off the next. | 10 min 1 s | 9 min 47 s |
| 3,200 repos, beside two hosts of over 300,000 | The large ones took all of the node's 200 questions a second. | Smaller hosts go first (`sweep/room.go`). | No hurried part | All in 6 min |
| No stated limit; 36 repos at 20 requests in 10 s | Each round was one burst, and the pace learnt from bursts is too high. | A host that has sent a 429 gets parts of 8. | 1 to 3 refusals a round | None |

That small `stampede` (one node, a tenth of the traffic) now had 0.18, 0.21 and 0.23% refused, and 0.46% in a run that shared its cores with a load of 40,000 repos. Just before, it had 0.33 and 0.41%.
A host that refused nothing during its load still refuses about four questions of its first round.

**The fixes had three faults.** Their independent test found two, and CI the third.
- Every shard numbers its repos from 1, so in a small mirror most fell in one part. The shard's number now counts too.
- Five seconds of web pages for everything passed for missing methods, and an export then confirmed a deactivated account. A stand-in now counts only once it has answered.
- Each account that the stand-in called inactive was asked about again in full. With one in fifteen deactivated, a round at nine tenths of the allowance took up to 10 min 46 s. It now takes 9 minutes.

**Later.** A host with no status method that also refuses `since` cost several requests a question, since each went on to the shard. A node now remembers that too, and it costs one.

**A wrong step.** Small parts were at first also given to a limiter that refuses with 503. They are too short to learn its limit from, and it refused up to three times as many.

**Cost.** Where small hosts fill the 200 questions a second, a large one gets only its part every six minutes. A host that regains `getRepoStatus` can go unasked by it for 30 s.
A `getRepoStatus` without a revision still costs a second request, since the same question serves repos whose row had none.

**Tests.** `virtual.TestOddHosts`, `TestAHostIsAskedAboutEachAccountInTimeAndRefusesNoQuestion` and `TestAHostWithoutGetRepoStatusIsAskedOnceAboutEachAccount`.
In `sweep`: `TestNoRepoMissesItsTurnWhenThePartsChangeInSize`, `TestARestartPutsNoQuestionOffBeyondTenMinutes` and `TestLargeHostsLeaveSmallOnesTheirQuestions`.
