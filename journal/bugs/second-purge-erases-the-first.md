# An old cursor kept an account that was deleted twice

**Found by** the independent test of the PostgreSQL sink, with an older copy of its database.

**Cause.** Two purges of one repo were erased in one write, from one view. The second followed the entries back through the first, and deleted the only word for a reader of the first load.

**Fix.** Erasing stops at an earlier purge, which has its own erasure. It costs nothing.

**Test.** `changelog.TestAnOldCursorLapsesAtAnErasedPurge`.
