# Two bugs that the fixes of thefts left or caused (open)

**Found by** the independent test of the fixes of identities. No fix has been tried.

**A thief's copy that was taken down is shown again by the recovery.** It lasted about 3 s, or as long as the owner's `getRepo` failed. Only an export disavows a copy, but the host's `active` shows the account,
although that answer names an earlier revision. A fix could keep a hidden copy hidden while its commit lacks the present key and the host names another. `actor.TestAThiefsCopyThatWasTakenDownIsNotShownAgain`.

**A `did:web` whose site is down after a stop of 15 minutes gets no commits.** [An earlier fix](thief-outlasts-the-restored-document.md) has a document that old read again before a commit, and only a lookup that succeeds ends that wait.
It was kept, since without it a thief's commit applies. `actor.TestADIDWebWhoseSiteIsDownAfterAStopGetsItsCommits`.
