# The cut missed a damaged block inside one repo, and erasures never ended

**Found by** the independent test of the fix for several damaged blocks, which had caused it.

**How it showed.** One byte flipped in a block that lay wholly inside a large repo. The log said "cut out" before the repair had come. The block stayed, compactions failed for good, and an `erase` waited for them.

**Cause.** The copies at the two bounds of the damage are left out of the cut if they are in use. The lower bound could be the damaged copy itself, so the cut took the unused id after it, and counted as done.

**Fix.** If the copy has rows past the damage, or its end cannot be read, it lies inside the bounds, and the cut waits for its repair. That also covers a block which holds a copy's last rows.

**Test.** `store.TestACopyThatABadBlockCoversInPartIsWaitedFor`.
