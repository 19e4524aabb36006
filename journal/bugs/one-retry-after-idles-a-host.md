# One `Retry-After: 30` left a host nearly idle

**Found by** an outside test of rate limits, in 2 of 4 runs. The reproduction of the known bugs found the cause.

**How it showed.** 0.5 of 20 requests a second for two minutes after the pause.

**Cause.** A shutdown that rests on thin evidence is forgiven unless it soon follows another that was. A lone 429, as at the first meeting with an unstated limit,
used the pardon up. The pause then passed for the limit's window, and its 30 s went into the mean rate.

**Fix.** A long pause that the host names is believed only if the one before was such a pause too. Forgiving all of them, as first tried, would never learn a limit that always answers so.

**Cost.** One more refusal, at most, in learning such a limit.

**Tests.** `budget.TestAStrayRefusalDoesNotMakeALimitOfTheNextRetryAfter`; `TestALongRetryAfterThatKeepsComingIsLearnt` guards the other side.
