# A relay that waits for another's gap passes for unsound

**Found by** a test that failed in 7 runs of 40.

**How it showed.** Beside a second relay that kept losing events, a commit was over 5 s late.

**Cause.** The first loss holds up all streams. The sound relay was then behind, so the second loss held up all again.

**Fix.** A stream that the shard has just kept waiting counts as sound.

**Test.** `virtual.TestABadSourceHarmsNobodyElse`, and `TestSourceSeeds`.
