# An account that returned was served before the apps had it

**Found by** a fault drill, and then an independent, model-run test of clients' requests (K116).

**How it showed.** After `unhide`, the account was served while `getBacklinks` had 0 of its 278 links.

**Cause.** The status changes at once, and the replay to `ActiveOnly` apps follows.

**Fix.** Reads of the account wait for the replay, unless an app has failed on it. Answers are then marked `parked`.

**Tests.** `larkfeed.TestAnAccountThatReturnsIsNotServedBeforeTheAppsHaveIt`.
