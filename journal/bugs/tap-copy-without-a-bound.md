# After one broken Tap connection, an idle cluster sent itself 50 MB a second

**Found by** an independent, model-run test of the fixes to Tap. The account whose event was in flight went on to write 20 MB. [A fix](tap-repeat-dies-with-its-hub.md) had caused it.

**Cause.** The first repo of the hub's copy was exempt from its bound, and the copy goes to every node twice a second.

**Fix.** A repo that does not fit is left out, and smaller ones after it still go in.

**Cost.** That repo's repeat does not outlast a move of the hub, as in the last release. `TestALargeRepeatOutlastsAMoveOfTheHub` is expected to fail. Sending only what has changed would mend it, and was not tried.

**Test.** `TestABequestOfOneRepoIsBounded`.
