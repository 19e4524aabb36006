# With `--only`, the sink had no handle or host for most new accounts

**Found by** the independent test of the feed.

**Cause.** Only a repo's first change has them, and the filter left that out if it had no matching op. Later commits do not carry them, in the log either.

**Fix.** With `repos=all`, which the ready sink sets, a first change always comes. It is not part of the stored filter, so an existing consumer can begin to use it.
Making it the default would have sent every filtered consumer a change for each account of the network. Rows that lack a handle already get it at their next change of identity or status.

**Cost.** With `--only`, `repos` has a row for every repo.

**Test.** `feed.TestAConsumerOfAllReposGetsEachFirstChangeWhateverItsCollections`.
