# A withdrawal lacked the records of a dropped collection (operator-1)

**Found by** an independent, model-run test. A host was hidden while `collections set --drop` ran, and a consumer with `active_only` kept 10 to 39 records of hidden accounts for good.

**Cause.** The first entry to say "hidden" was the snapshot that drops the collection. Such a consumer gets a withdrawal in that entry's place, which was made from the repo as it was after the entry.

**Fix.** The withdrawal takes the entry's own ops back first. That holds for any entry that hides and has ops, and for logs that are already written. Keeping bulk changes from a repo whose status is untold would do neither. It costs one more pass over that entry's ops.

**Test.** `changelog.TestAWithdrawalTakesBackWhatTheConsumerHolds`, whose random traffic logs snapshots before a status. It failed on each of the first ten seeds. `virtual.TestOverlappingOrderSeeds` gives all kinds of order at once, and failed on 3 of 16.
