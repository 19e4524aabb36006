# A few seconds of read errors stopped a repo for six hours

**Found by** the second independent test of the operator's tools, in the code that fixed `bad-sector-is-no-damage.md`.

**How it showed.** A lone node's disk gave `EIO` for 5 s. A repo whose owner deleted a record meanwhile stayed `damaged`, with its next try in six hours, although the disk was sound again.

**Cause.** The repair needed that record from its own copy, dropped the read's error, and took the record for lost. That counts as hopeless.

**Fix.** Only a record that was read and is wrong is hopeless. After a file's error the repair backs off as after any failure.

**Cost.** A repo with a block that is bad for good is fetched about a dozen more times.

**Test.** `TestARepoMendsOnceItsDiskCanBeReadAgain` in `internal/engine`.
