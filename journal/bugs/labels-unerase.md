# One unerase stopped other accounts' labels (listed-9, L6)

**Found by** an independent, model-run test of the known bugs. Reads gave 503 for as long as any labeler was down.

**Cause.** The shard forgot every labeler's place, and that it had ever been loaded.

**Fix.** From version 6 the account's row names the labelers whose labels it lost. Only those are read again, and only reads that cover the account wait.

**Tests.** `TestAnUneraseStopsOnlyThatAccountsLabels`.
