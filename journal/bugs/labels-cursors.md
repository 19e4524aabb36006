# Cursors of labels skipped after a restore, and showed hidden labels (L10, L14)

**Found by** an independent, model-run test of the code, by reading. A position from a lost leader's fast clock could lie past new labels. A page of `queryLabels` could end with a hidden account's key.

**Cause.** The first cursor did not know of lost writes. The second was the last key looked at.

**Fix.** From version 6 the first has each shard's era, and begins again in another. A page now ends at a row that may be shown. After 8,000 more hidden rows it ends after that account, which still gives away the DID.

**Tests.** `TestACursorFromBeforeARestoreBeginsAgain`, `TestNoCursorShowsAHiddenAccountsLabel`.
