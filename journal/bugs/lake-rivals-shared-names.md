# Two followers overwrote each other's files

**Found by** an independent, model-run test (public-3).

**How it showed.** On a store that checks `If-None-Match` as a write begins, two commands that started together left 347 rows for 250 records.

**Cause.** Both wrote the same manifest, so both had its number as their term, and made the same names. Neither ever looked at what the store had kept.

**Fix.** A session counts its files from a random number below 10^12. Each commit first reads the last manifest back, and stops if it is another's. A takeover is two commits, with a pause as long as the first took, so the loser has stopped before it sweeps or acknowledges anything. On such a store the view can still go back by one manifest. My first version then swept the loser's files at once, and the random test failed now and then on queries that had begun with the replaced manifest. So in a bucket, an earlier session's leftovers now stay for `--keep`, like replaced files. It then failed on files that were never swept: a sweep spared all later terms, and so those of a rival that had lost. It now spares only terms above its own last manifest.

**Cost.** One read for each commit: 109 ms against 88 with 40,000 files. One more manifest at each start.

**Tests.** `TestOfTwoThatWriteOneManifestOnlyTheLastGoesOn`, `TestTwoSessionsOfOneTermShareNoName`, and the random `TestRivalsSpoilNothingInAStoreThatTakesBothOfTwoWrites`.
