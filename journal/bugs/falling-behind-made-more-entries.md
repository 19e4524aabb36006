# A node that fell behind closed more entries

**Found by** an independent, model-run review, by reading.

**How it showed.** On three machines, with commits 11 s late, a commit waited 10 to 13 ms for its entry. At 30,000 a second and on time it had waited 18. Entries are a quarter of a commit's cost.

**Cause.** Entries were spaced by the rate of *applied* commits. Below 1,000 a second for each core, a node counted as quiet, however far behind it was.

**Fix.** The spacing also grows by 20 ms for each 250 that the entry's first commit has waited, up to 100. That adds at most a sixth to a lag that is there already.

**Test.** `TestANodeThatIsBehindSpacesItsEntriesHoweverFewCommitsItApplies`.
