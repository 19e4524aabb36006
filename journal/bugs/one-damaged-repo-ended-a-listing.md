# One damaged repo ended `listReposByCollection`

**Found by** an independent, model-run test of known bugs (listed-8).

**How it showed.** 503 and no cursor, for as long as the repo stayed damaged.

**Cause.** The repo's error was the page's.

**Fix.** The listing goes past it, and is marked partial.

**Tests.** `engine.TestAListingGoesPastADamagedRepoAndSaysSo`.
