# A forged old frame makes Jetstream repeat a repo's records

**Found by** reading, after the fix for [commits that a first load overtakes](jetstream-misses-an-overtaken-commit.md), which caused it.

**How it shows.** Between a repo's first load and its next commit, a frame with an older revision has Jetstream send the repo's true records again, twice at most. Nothing of the frame is stored or sent.

**Why no fix is possible.** Take an account that commits, changes its key, and is loaded before the stream brings that commit. The frame then has a key that the mirror has never seen, and without a log nobody can say that it was the account's.
That is just how the forgery looks. To ignore it would lose a true commit for Jetstream's clients, where to heed it only repeats records on a stream that is at least once.

| Tried on paper | Why it fails |
|---|---|
| Check the signature where the directory shows that there was no other key | A signed commit is public, and a frame's list of operations is not signed. The forger wraps a true commit, or replays a true frame. |
| Check that the load has the records that the frame names | Those are public too. |
| Wait for the `#identity` event of the change of key | It is not signed, and can be lost. |

**Tried in code:** a frame counts only with a sound signature and proof. That stops the test's forgery, but `TestOvertakenCommitsMakeALoadNewsTwiceAtMost` then loses true commits whose key is not held.
And it gains nothing: a verbatim copy of any true old frame passes both checks, and repeats the records just the same. It was not kept.

**Test.** `actor.TestAForgedOldFrameMakesNoLoadNews` wraps a true commit, and is expected to fail. `TestOvertakenCommitsMakeALoadNewsTwiceAtMost` holds the bound.
