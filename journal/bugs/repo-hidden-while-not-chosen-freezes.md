# A repo that was hidden while not chosen was later served frozen

**Found by** the independent test of the operator's tools.

**How it showed.** A mirror of chosen repos hid a DID that it did not hold, and showed it again. It was widened, loaded the repo, and was narrowed.
The repo stayed at that revision as `synchronized`, and was served even after its deletion.

**Cause.** `hide` marked the state as not chosen, and a load under the whole network left the mark.

**Fix** (`internal/actor/orders.go`). The mark is gone. A repo that has ever been loaded is followed, and any other only [if it was asked for](narrowed-mirror-loads-everything.md). A frozen repo catches up at its next poll.

**Cost.** None.

**Test.** `actor.TestARepoThatWasHiddenWhileNotChosenIsFollowedOnceItIsLoaded`.
