# A resumed Tap app kept a record whose delete was in the log

**Found by** an independent, model-run test of the sinks (sinks-6).

**How it showed.** The consumer was newer than the backup. A post was deleted between the restore and the resume, and the app kept it.

**Cause.** The consumer began at the head of the log with no repos, and a snapshot brings no deletes. One that was still loading at the backup had the same gap.

**Fix.** A resumed Tap goes on from the loss at the latest, as if it held every repo, and then gets each again.

**Test.** `TestAResumedTapGetsTheDeletesOfReposThatItWasSentAfterTheBackup`.
