# A suspension still turned into a takedown, at its second check

**Found by** an independent, model-run test of the clients and connectors, with a relay that has no `getRepoStatus`.

**Cause.** [The first fix](a-replayed-suspension-read-as-a-takedown.md) took the status from the check's reason, which the check clears.

**Fix.** Without such a reason, a standing takedown keeps the status that the account has, if that is a takedown's.

**Test.** `TestARelaysSuspensionKeepsItsStatusThroughEveryCheck`.
