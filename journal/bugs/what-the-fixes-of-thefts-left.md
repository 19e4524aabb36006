# Two bugs that the fixes of thefts left or caused

**Found by** the independent test of the fixes of identities.

## A thief's copy that was taken down was shown again by the recovery

**How it showed.** It was served for about 3 s, or as long as the owner's `getRepo` failed.

**Cause.** Only an export disavowed a copy, but the host's `active` showed the account, although that answer named another commit.

**Fix** (`doubtCopy` in `internal/actor/disavowed.go`). A returning copy that lacks the present key waits, as a disavowed one does, until the host names it or an export decides. An export with the same records ends the wait, so a host that misstates its revision hides nothing.
The rule holds if the host names an earlier revision, or another commit with none. After a takedown it holds for any other commit, and a stored flag carries that through a `deactivated` in between.
The account keeps its old status meanwhile. A first try called it `desynchronized`, and the random tests found that said of an innocent account which had moved during its takedown.

**Siblings,** fixed: the operator had hidden the thief's host, and the owner's move away ended that hiding at once. The same went for `unhide`.

**Its test found** two faults in that. Any pending check had caused a doubt at `unhide`, so an honest account whose host was down stayed blocked. With none pending, a thief's copy was shown.
Now `unhide` doubts nothing. The host is asked when a blocked account's key changes, and only its answer, a move off a hidden host, or a document with another key that cannot be placed yet causes the doubt (`TestUnhideServesAnAccountWhoseHostIsDown` and its neighbour).

**Not covered.** A copy that was only deactivated is shown if its host has a later revision, and is then behind like any other. Each ordinary move looks just so, and would cost a fetch and a false status.

**Cost.** An account that changed its key and committed during a takedown returns only after a fetch.

**Tests.** `actor.TestAThiefsCopyThatWasTakenDownIsNotShownAgain` and `TestAnAccountWhoseKeyChangedWhileItWasTakenDownReturns`.

## A `did:web` whose site was down after a stop of 15 minutes got no commits

**Cause.** [An earlier fix](thief-outlasts-the-restored-document.md) has a document that old read again before a commit, and only a lookup that succeeded ended that wait.

**Why waiting gained nothing.** A mirror that runs through the same outage goes on with the last document, and P2 bounds the age only while the site answers.

**Fix.** The state notes that age alone caused the wait, which then ends after five failed lookups. An event, or any answer from the site, clears the note, and the wait stands.

**Cost.** A thief who keeps the owner's site down is believed after a stop too, until an event comes.

**Tests.** `actor.TestADIDWebWhoseSiteIsDownAfterAStopGetsItsCommits` and `TestASiteThatIsDownEndsNoOtherWait`.
