# Restarts put off the questions that stand in for a listing

**Found by** the independent check of the clients' record against every promise.

**How it showed.** A host's `listRepos` answered 500 and its last commits were lost. After two orderly restarts its repos were still stale, and called `synchronized`, at 11 to 15 minutes.

**Cause.** Three things that died with their owner or leader. The first and last came with this round's fixes.
- The four minutes without a page began again with each owner.
- The questions end a pass that began minutes earlier. A shard whose lead had moved since did not know that pass, asked nothing and reported success.
- A host that lists every account as active was asked nothing in each owner's first two minutes.

**Fix.** A new owner takes the listing to be overdue, and asks after 15 s of failures. A leader that does not know a failed pass asks about all its repos of that part. The time of the next questions about an all-active host is saved.

**An option that lost.** Saving the time of the first failure. An idle host's last listing can be eight minutes older than that, and a commit on the stream clears it.

**Cost.** One early round of questions for each host that is failing when its owner changes, and one saved row for each all-active host every six minutes.

**Tests.** `sweep.TestNewOwnersDoNotPutOffThePolls`, `sweep.TestNewOwnersDoNotPutOffTheQuestions`, `shard.TestALeaderThatMissedTheStartOfAPassAsksOnlyIfTheListingFailed` and `virtual.TestStories` ("a listing fails, and the node restarts ...").
