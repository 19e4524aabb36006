# After a theft, Tap and Jetstream sent records before they called the account active

**Found by** the independent test of identities. The fix of this round that keeps a thief's copy hidden until a fetch has replaced it caused this.
A client that takes no records of an inactive account then kept the thief's, and lacked the owner's.

**Cause.** That fetch's entry is what shows the account, and its status follows as another. The feed has the status on each change, but those two protocols have none on a record.

**Fix** (`internal/changelog/send.go`). Their readers get the status first wherever a change of records ends a hiding.

**Cost.** They hear `active` twice then.

**Test.** `changelog.TestTapAndJetstreamHearOfAReturnBeforeTheRecordsThatBringIt`.
