# `unhide` around a change of key errs both ways (partly open)

**Found by** the independent test of [the fixes for a thief's hidden copy](what-the-fixes-of-thefts-left.md).

| Case | State | Test in `internal/actor/unhide_test.go` |
|---|---|---|
| A stale document came during the hiding, and the host is down. The honest account stayed `blocked`. | Fixed: a lookup that settles on the copy's key ends the doubt. | `TestALookupEndsTheDoubtThatAStaleDocumentCaused` |
| The host had lately failed, so the check at the recovery waited out its backoff, and the thief's copy was shown. | Fixed: a new key ends the backoff. | `TestABlockedAccountsNewKeyHasItsHostAskedAtOnce` |
| An honest account changes its key and commits while hidden, and its exports then fail. It stays `blocked` until a fetch succeeds. Those fixes caused this. | **Open**, with no attempt. A waiting commit that has the present key and follows the copy should end the doubt. To drop the doubt would show a thief's records, which is worse. | `TestUnhideNeedsNoHostIfAWaitingCommitBearsTheCopyOut` |
| The owner's key returns before their repo does. The one check is spent too early, and `unhide` shows the thief's records until the next listing or poll, or while exports fail. | **Open.** To doubt at `unhide` was tried, and kept honest accounts blocked while their host was down. | `TestUnhideShowsNoThiefsCopyIfTheKeyReturnedBeforeTheRepo` |
| The owner's host is down at `unhide`, and the thief's copy is shown. | It looks just like an honest change of key at a host that is down. | None |

**Since then** the rules have been replaced. [evidence.md](../evidence.md) has the new ones, and the README what is still open.
