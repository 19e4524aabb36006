# A relay's old row hid an account whose takedown was lifted (record-9)

**Found by** an independent, model-run record of clients' requests.

**How it showed.** A page of the relay's list was on its way while the takedown was lifted. The account was hidden again for up to five minutes.

**Cause.** The row counted as a new takedown, and the relay's answer that the account was active was then doubted as a cache's.

**Fix.** For five minutes after an event that shows the account, such a row only has the relay asked. A new takedown whose event was lost hides with that answer. At a relay that cannot be asked, it hides with the first row after those minutes.

**Test.** `actor.TestARowFromBeforeALiftingHidesNothing`.
