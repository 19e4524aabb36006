# A thief's records stayed served if the restored `did:web` named a host that refused the account

**Found by** reading the fix for [a thief who outlasted the restored document](thief-outlasts-the-restored-document.md).

**How it showed.** The owner put the first document back. Its host refused the account, or had never signed with that document's key. The thief signed nothing more, but their records were served until the host did sign.

**Cause.** Only a commit with the document's key could disavow the held copy.

**Fix** (`internal/actor/disavowed.go`). A `did:web` has only its document. So the copy is hidden if it lacks the document's key, and the named host refuses the account or has other records at an earlier revision.

**Cost.** A `did:web` that has moved to a new host and key is hidden while its site shows the old document again, from five minutes after the move. That looks the same.

**Tests.** `actor.TestADIDWebsThiefSignsNothingWhateverTheOwnersHostSays` and `TestAnAccountThatAStaleDocumentHasHiddenReturns`.
