# Jetstream called a living account deleted, if it moved before its first load

**Found by** an independent, model-run test of the clients and connectors. The DID named the new host ten seconds before the account was there.

**Cause.** A host's denial of an unloaded account needed no witness, since the mirror has nothing to purge. But Jetstream's clients may know the account from elsewhere.

**Fix** (`internal/actor/arriving.go`). A new host that has never had the account gets the time that it would for a loaded one: two weeks, or five minutes if something tells of a deletion. Meanwhile the account reads `deactivated`.

**Left.** Any other bare denial of an unloaded account still reads `deleted`.

**Test.** `TestAnAccountThatMovesBeforeItsFirstLoadIsNotCalledDeleted`.
