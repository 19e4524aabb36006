# A resumed consumer never heard of an account's takedown or erasure

**Found by** the independent test of the outlets. An account was hidden in the backup, and returned in the lost time, so Tap and the feed got its records. After a restore and `consumers resume` they went on showing it, though it was taken down and then erased.

**Cause.** The log says nothing of a repo that it has withheld from a consumer, which it takes to hold nothing of it.

**Fix** (`internal/changelog/resume.go`). The consumer's row notes the resume, also where the backup lacks the name. Such a consumer is told of each hidden account at its turn, and of every later reason.

**The independent test of that fix** found four more. An account that was hidden in the backup, shown, and hidden again for the same reason had no entry, so a resume now has the log go over the hidden accounts whose turn is past. An account that is gone came as a `status`, which says to keep its records, and is now a `purge`. A `from=now` consumer that the backup lacks began now again, and now gets snapshots.
An export under a resumed name met those statuses and failed, so an empty cursor now ends the resume.

**Cost.** One more field in the row. A resumed consumer gets a status for accounts that it never had, and its live changes wait once while each repo's state is read.

**Left.** That pass is left out in a shard where the consumer still has a backlog of format 1, of which it must get exactly the rest.

**Tests.** `changelog.TestAResumedConsumerHearsOfAnAccountThatItGotOnlyAfterTheBackup` and the others in `resume_test.go`.
