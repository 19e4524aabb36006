# A relay's old row hid an account whose takedown was lifted (record-9)

**Found by** an independent, model-run record of clients' requests.

**How it showed.** A page of the relay's list was on its way while the takedown was lifted. The account was hidden again for up to five minutes.

**Cause.** The row counted as a new takedown, and the relay's answer that the account was active was then doubted as a cache's.

**Fix.** Within a minute of an event that shows the account, such a row still hides it, but the relay's answer is believed at once. So the account is hidden for one request, not for minutes.

The first fix did not hide at all, and only had the host asked. A second tester showed that it lost real takedowns whose events had been lost (waits-1): the relays are asked only about an account that has a takedown on record, and a relay's list is not read again. That was worse than the bug, and is undone.

**Test.** `actor.TestARowFromBeforeALiftingHidesOnlyUntilTheRelayAnswers`.
