# An erasure was called done while a stopped version had the text

**Found by** the independent test of apps.

**How it showed.** The report said `done`, and the words of the person's post were in a live table, as keys of counters.

**Cause.** A version that has failed gets no purges while it waits, for up to an hour, to be built again. Its rows were kept until then.

**Fix.** Before an erasure leaves the logs, every stopped version is replaced by an empty one that keeps its wait. Its rows were of no use, since it is built from nothing anyway.

**That was not enough:** the test's script still failed in 4 runs of 9. The wipe waited only for the merge of the purge. If that came before the version was dropped, its counters stayed until a later merge.
The wipe now also waits until no layer has rows of a dropped app.

A layer knows its apps by 63 bits, so a dropped one that shared its bit with a live one still went unnoticed. Once a shard has had more apps than that, a wipe looks into each layer, with one seek for each app.

**Tests.** `engine.TestAnErasureTakesThePersonFromAStoppedVersion`, `store.TestAnErasureWaitsForTheRowsOfADroppedApp`, `store.TestAnErasureFindsADroppedAppThatSharesItsBit`.
