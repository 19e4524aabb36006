# A query that outlasted `--keep` failed

**Found by** reading the guide (lake-3).

**How it showed.** It failed on a file that had been swept.

**Cause.** The follower cannot see its readers, and a view cannot write.

**Fix.** A reader can write a lease with one statement. Its name has the query's start and length. A sweep spares what was replaced since, and deletes the lease once it ends. A long query without one still fails, with an error.

**Cost.** A lease holds back room and erased rows, for 24 hours at most.

**Tests.** `TestTheManualsLeaseKeepsReplacedFilesUntilItEnds`.
