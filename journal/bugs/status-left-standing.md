# A consumer kept a hidden account as active

**Found by** the change log's random tests, once they compared statuses too. The lead was an empty `replace` with the status `active`, which the independent test of the feed saw once. That very case did not come again.

**Causes.** A purged account that returned was told as active under its old load number. If it was hidden again before the consumer's turn for its new load, that load was withheld, and nothing took the status back.
And a repo that one reading had sent, and a second had withheld as damaged, was not told as hidden, so its records were still shown.

**Fix.** A return is told only by the account's next load, which no filter leaves out. A repo that may have been sent gets its hidings.
Tap still gets the early status, since leaving it out would give its id to another event. It holds no records of such an account.

**Cost.** An account that returns stays deleted for a consumer until the mirror has loaded it.

**Tests.** `changelog.TestAnAccountThatReturnsAndIsHiddenBeforeItsTurnIsNotLeftActive` and `TestAConsumerThatReadsAgainDuringDamageIsToldOfAHiding`.
