# A small relay is asked about every other account, every 90 s (ledger-5)

**Found by** an independent, model-run test of the core.

**How it showed.** 602 questions for each reading of a list of ten.

**Cause.** The rest between readings went by the list's length alone.

**Fix.** The questions lengthen it, up to the pace at which a relay without a list is asked.

**Test.** `virtual.TestARelaysWordCountsInItsOrder`.
