# A mirror that was narrowed during its first load went on to load every listed repo

**Found by** the independent test of the operator's tools.

**How it showed.** With 2 of 200 repos loaded, the mirror was started with `--chosen`. Half a minute later it had all 200. Listing runs far ahead of loading, so that is the whole network.

**Cause.** The state did not say who had asked for a first load, so every repo that was known counted as chosen.

**Fix** (`internal/actor/chosen.go`). `track` and the DID list mark a repo that is not loaded. A mirror of chosen repos drops any other before its next event or its turn at a host, and each leader searches its states for them once.
`track`, or the listings after a widening, bring such a repo back.

**Cost.** One flag in format 3, and one write for each dropped repo. A repo that waited in format 1 or 2 is still loaded, since a chosen one looks the same there.

**Tests.** The story "a mirror is narrowed during its first load" in `internal/virtual`, and `store.TestARowOfFormat2ThatWaitsForItsLoadCountsAsChosen`.

**`TestLookSeeds` changed with it.** Before a narrowing it now waits for the loads, and no longer only for the listings.
Its seed 5027 had failed by the test's own mistake: it stopped a node before that had read its new list, started it with another, and still expected the first list's repos. It now waits for those too.
