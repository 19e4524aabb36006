# Anyone could replay a taken-down account's records from `/subscribe`

**Found by** the independent test of the outlets. After `hide`, a takedown or a deactivation, `/subscribe?cursor=1&wantedDids=DID` gave the account's posts for as long as the log kept them.
The review of the change log added that a stalled reader was served an erased account's commits from the tail in memory.

**Cause.** A reader without a consumer was sent each entry as it stood, with no look at the account's present state.

**Fix** (`internal/changelog/news.go`). Each entry that is read from the store is judged by the state in the same snapshot, after a barrier. Of a hidden account only statuses and deletes pass.
A reader of the tail goes to the store if a later entry there hides the account, and so does a named consumer if one erases it.

What was left out is owed when the account returns. A reader remembers the last position at which it was denied anything in a shard. At the entry that shows an account which was hidden by then, it gets all the records.
A Jetstream cursor is one number and cannot say what its client was denied, so a connection with a cursor counts as denied until its start. A live client that was denied nothing gets only the status, as before.
Sending just the records that were left out would need entries that may have been trimmed by then.

**Cost.** A state lookup for each replayed entry and a barrier for each page. A replay of a shard without a leader waits. Clients with a cursor get creates again for accounts that return.

**Tests.** `TestAHiddenAccountsRecordsWaitForItsReturn`, `TestALargeAccountIsDeniedAndMadeUpForInPages`, `TestAStalledReaderGetsNothingFromMemoryThatHasGoneOutOfReach`. `TestNoOutletGivesAPersonsRecordsAfterAnOrder` searches every outlet after each kind of order.
