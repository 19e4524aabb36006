# Jetstream's clients missed commits that came before their repo's first load

**Found by** the list of known bugs, and shown by the test of those. A new account had one imported post with an old date in its key. Its next post came on the stream, was in the mirror, and was never sent.

**Cause.** A commit for a repo without a copy is swallowed by the first load. That load was sent whole or not at all, by a guess that the account was new. In a backfill every old account's commits were lost in the same way.

**Fix** (`internal/changelog/news.go`, `internal/actor/streamed.go`). Each record is judged by itself. A load whose revision is newer than the log's start sends the records whose keys are too, or have no date.
A commit that comes before the load leaves the oldest date of its keys in the state, and the load then reaches back that far. The commit is not verified, but only widens what is sent of a load that is.

Sending such loads whole is the only rule that needs no dates. In a backfill it would send the whole history of every active account as news.

**Left.** A commit that comes after the load needed [more](jetstream-misses-an-overtaken-commit.md). Deletes from before the load are not sent: this mirror never sent those records.

**Cost.** Each client reads through such a load's keys. Some records are sent that never came on the stream, such as the profile.

**Tests.** `TestAFirstLoadBringsTheRecordsThatAreNews`, `TestACommitBeforeTheFirstLoadLeavesItsOldestDate`.
