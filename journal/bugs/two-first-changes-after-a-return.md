# An app got two first changes of an account that was deleted and returned

**Found by** the independent test of the outlets. The app got a `Status` and then a `Snapshot`, both without `Since`, and so counted the account twice.

**Cause.** A status or identity went to each app that had ever seen the repo, even after its purge.

**Fix.** Apps get them only while the repo has a copy. The change log has them as before.

**Cost.** None.

**Test.** `engine.TestAnAppsLogNamesADeletedAccountAfterItsItemsAreErased` counts the first changes.
