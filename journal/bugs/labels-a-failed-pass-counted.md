# A pass over `queryLabels` counted although it had not brought the labels

**Found by** an independent, model-run test of the fixes (mends-1 and mends-2).

**How it showed.** A stream lacked its start. Reads opened with 1 label of 40 after the listing had failed for two minutes, or had been read while the directory was down.

**Cause.** Giving up on a page ended the pass just as the last page does. And a page with labels that could not be judged was passed over: the fix for [that case](labels-bad-signature-in-an-outage.md) held back the stream's place, but not the listing's.

**Fix.** One rule for both places: neither moves past labels that were not taken. While the stream lacks its start, a failing page is tried until it comes.

**Tests.** `labels.TestAListingThatFailsDoesNotMakeUpForAStream`, and `listed` in `TestALabelThatCannotBeJudgedHoldsUpNoOtherAndIsNotLost`.
