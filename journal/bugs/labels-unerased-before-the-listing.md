# An unerased account was served without the labels that only the listing has

**Found by** an independent, model-run test of the operator's tools, by reading.

**Cause.** Reads of the account opened once the stream had been read again, and the pass over `queryLabels` came after that.

**Fix.** An erasure notes if it deletes a label that no frame brought. The `unerase` then marks the shard's place as cut, and reads of that account wait for a pass.

**Not chosen.** To wait after every `unerase` would cost over an hour for each million labels.

**Left.** A label that is made during the erasure, and that the stream lacks with no sign, comes with the next pass, as it does for any account.

**Test.** `labels.TestAnUnerasedAccountWaitsForTheListingOnlyIfItHadALabelFromThere`.
