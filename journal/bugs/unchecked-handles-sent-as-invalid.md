# Good handles reached Tap's clients as invalid, for good

**Found by** an independent, model-run test of the listed bugs (listed-4, listed-5, listed-6), and one of clients (t-clients-4).

**How it showed.** Half of 3,000 handles in a plain backfill, one after four seconds without DNS, and 300 of 400 behind a rate limit, which the checks overran.

**Cause.** The hub took any error of a check for a failed check, and never asked again. It began all checks at once, and the checker refused those past 1,024. Checks ignored rate limits, and gave DNS only half of their time.

**Fix.** The queue keeps each check until it has a verdict, runs 256 at once, and repeats those without an answer. After a minute a check stops holding the saved position, or one dead site would lapse the consumer. Checks keep to half of each site's limit. DNS has all five seconds, with the site asked beside it in the second half.

**Test.** `TestEveryHandleOfABackfillFollowsThoughDNSIsSlowAndFailsAtFirst`, `TestAHandleWithoutAnAnswerKeepsItsLastVerdictAndDoesNotHoldTheLog`, `TestChecksTakeHalfOfASitesLimit`.

**Left.** Waiting checks are not stored. A backfill of the whole network needs a stored sweep over the accounts.
