# A takedown that the stream skipped was missed for good

**Found by** a review (K171), and an independent, model-run test of the sync core (streams-11).

**How it showed.** The account was served although the relay called it taken down.

**Cause.** The list was read only after a gap that showed, and any inactive row passed for proof that it shows takedowns.

**Fix.** Time counts as a gap: 90 s, plus up to 2 s a page. Where no list is read, reviews recur likewise. Only a taken-down row, in the latest reading, is that proof.

**Tests.** `virtual.TestNoTakedownOrLivingAccountIsLost`.

**Cost.** For 40 million accounts, about 40,000 pages a day from each relay. If it lists only active accounts, the review that follows asks about the others at 200 a second.
