# A consumer kept a hidden account as active

**Found by** the change log's random tests, once they compared statuses too, and by the independent test of the clients. The lead was an empty `replace` with the status `active`, which the independent test of the feed saw once. That very case did not come again.

**Causes.** A purged account that returned was told as active under its old load number. If it was hidden again before the consumer's turn for its new load, that load was withheld, and nothing took the status back.
And a repo that one reading had sent, and a second had withheld as damaged, was not told as hidden, so its records were still shown.

**Fix.** A return is told only by the account's next load, which no filter leaves out. A repo that may have been sent gets its hidings.
Leaving the status out would give its id on Tap to another event, so the upgrade renumbers the events that are not acked.

**Cost.** An account that returns stays deleted for a consumer until the mirror has loaded it.

**Tests.** `changelog.TestAnAccountThatReturnsAndIsHiddenBeforeItsTurnIsNotLeftActive` and `TestAConsumerThatReadsAgainDuringDamageIsToldOfAHiding`.
