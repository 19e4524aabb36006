# A lone node could never compact a damaged table again

**Found by** the list of known bugs (K65). The flood of logs was a lead from the independent test of disks.

**How it showed.** After the repos in a damaged block had been fetched again, every compaction of that table still failed, and so could a scan of the shard. One node wrote 59 MB of errors in 100 s.

**Cause.** A compaction reads deleted rows too, and Pebble tries a failed one again at once.

**Fix.** The scrub reads the table to find the copies beside the damage. Once no state and no unpublished change names a copy between them, it excises that range.
It first waits for older views, and checks again while the shard applies nothing. The report of unreadable rows is withdrawn once the whole shard reads. Background errors are logged once in ten seconds.

**A wrong guess.** An iterator cannot show that the range is empty: between two deleted copies it seeks into the damaged block.

**A second fault.** The engine's test failed in 4 runs of 100. A copy with no key in the table, such as an empty repo's, lay between the damaged block and its neighbour.
It read well, so nothing repaired it, and it counted as in use for ever. The range is now narrowed to the copies whose seeks meet the damage (`store.TestBadBlocksLeaveOutTheCopiesThatReadWell`).

**A third.** The test of that fix flipped two bytes of one table. The one range from the first bad block to the last held sound copies, so nothing was cut out, and every backup failed.
Each damaged part now has a range of its own. Its end is found by doubling, so two parts with fewer sound copies between them than the first holds can still be taken for one.

**Left.** A block with other rows than records has lost data that only a backup has.

**Cost.** The shard's writes wait for one scan of its states.

**Tests.** `engine.TestATableIsCompactedOnceNothingNeedsItsDamagedBlock`, `store.TestACompactionThatKeepsFailingIsLoggedSeldom`.
