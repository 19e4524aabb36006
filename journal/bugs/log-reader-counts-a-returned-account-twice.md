# A slow reader of an app's log counted a returned account twice

**Found by** the independent test of the feed's fixes, whose slow readers had too many records of an account that was deleted and came back.

**Cause.** Once a purged repo's items were erased, `Omitted` had only `""`. The manual's advice, to check each account with `Repo`, found this one active.

**Fix.** A purge adds an item with the DID to each app's log that is in use. It is not erased, and readers get it only as a name in `Omitted`.

**Cost.** The DID stays in the log until that is trimmed, as it does in the account's state. Purges of earlier releases have no such item.

**Test.** `engine.TestAnAppsLogNamesADeletedAccountAfterItsItemsAreErased`.
