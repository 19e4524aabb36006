# A handle without an answer was called invalid, or held Tap's position for good

**Found by** an independent, model-run test of the clients and connectors (feeds-7 and 10).

**Cause.** The last verdict was only in one node's cache. And each erasure's new hub began a check's minute again.

**Fix.** From version 6 the log says when a change of identity leaves the handle alone. The app then has its verdict, and is told nothing until there is an answer. The next hub on the node goes on with each wait.

**Tests.** `TestAnUnchangedHandleWithoutAnAnswerIsNotCalledInvalid`, `TestARunOfErasuresDoesNotProlongAHandlesHoldOnTheLog`.
