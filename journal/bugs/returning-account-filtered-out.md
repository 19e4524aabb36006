# A filtered consumer never heard that an account had returned

**Found by** the review of the change log. The random test with erasures then met it in many seeds.

**Cause.** With `collections`, a snapshot without a matching op is left out. For an account that had been told as deleted or hidden, that snapshot was also the only word that it was active.

**Fix.** The first change of a returning or withheld repo passes the filter. A load's row now says whether it is a return, since a reader that comes to it through a grant does not see its entry.

**Wrong guess.** Taking the flag from the latest mark, and writing the row again at a purge. Both made a second reading differ from the first.

**Cost.** One empty snapshot for each such return. Loads that format 2 wrote lack the flag.

**Test.** `changelog.TestAReturningAccountIsShownToAConsumerThatWantsNoneOfItsRecords`.
