# Jetstream sent no records of an unloaded account that was deleted and returned

**Found by** the independent test of the feed's fixes. A client was told to forget such an account, and its load then brought nothing. Untracking one sent no event, and tracking it again sent `active` before its host was asked. The fix of this round that tells of unloaded accounts was incomplete.

**Cause.** Only an earlier load made a load count as a return.

**Fix.** The state notes that the account was gone before its first load. That load then says that it is active, and brings all its records. Untracking is told as a deletion.

**Cost.** A consumer with a filter of collections gets that load even if it has no ops.

**Test.** `apptest.TestJetstreamSendsAllOfAnAccountThatWasGoneBeforeItsFirstLoad`.
