# Finds of the fixes' tests that stay open

Each was shown on the real programs by an independent test of this round's fixes. None has a test in the project yet.

**A refusal after `trust-disk` comes late, and unseen.** A consumer without a cursor whose connection lasts runs on, and gets `Restored` at its next one. `consumers` lists it as following, and no alert is raised.
`AckInDoubt` is set for every consumer until it shows a cursor, so reporting it would accuse those that are only absent. No consumer is wrong.
