# Finds of the fixes' tests that stay open

Each was shown on the real programs by an independent test of this round's fixes. None has a test in the project yet.

**A host ends a relay's own takedown while that relay fails.** A relay takes an account down. Its host then does too, and lifts that while the relay answers 503. The account is served until the relay answers.
The host's takedown sets `Explained` even for one that had been found to be the relay's own, and a failing relay holds only what is not explained. The second release serves it too.
Letting any failing relay hold it was tried, and kept accounts hidden behind a dead relay. A fix must record that the takedown was the relay's own.

**A refusal after `trust-disk` comes late, and unseen.** A consumer without a cursor whose connection lasts runs on, and gets `Restored` at its next one. `consumers` lists it as following, and no alert is raised.
`AckInDoubt` is set for every consumer until it shows a cursor, so reporting it would accuse those that are only absent. No consumer is wrong.
