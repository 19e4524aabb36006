# A thief's records stayed if the owner recovered with a new key

**Found by** the independent test of the latest fixes, with a `did:web`. A `did:plc` had it too.

**How it showed.** The owner's host had not signed anew, and the thief's copy was served until the owner's next commit.

**Cause.** Only an export with the present key disavowed a copy. But a new key is the natural choice after a theft.

**Fix** (`olderExport` in `internal/actor/disavowed.go`). An earlier export with other records will do, whoever signed it, if the held commit lacks the present key. That gives the host no new power, since it may hide its accounts anyway.

**Cost.** An account whose key changed after its last commit, and whose host is then restored from an older backup, is hidden until its next commit. It used to be served as behind.

**Where the mirror cannot know.** While the owner's host is down, a recovery looks like any move to a host that is down, and the copy is served.

**Test.** `actor.TestAThiefsCopyIsHiddenAlthoughTheOwnersNewKeyHasSignedNothing`.
