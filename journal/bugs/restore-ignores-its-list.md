# `restore --exclusions` was accepted and ignored

**Found by** the independent test of apps, as a lead.

**How it showed.** The restored mirror served the erased people of the list, unless every later `run` was given it too. In a mirror of chosen repos, an imported `untracked` line for an unknown DID was also missing from the next export.

**Cause.** `restore` shares its flags with `run`, but runs no shard and so can give no order. `untrack` of a DID that a chosen mirror does not have is a no-op, and the import used that order.

**Fix.** The restore leaves the list in every node's directory before it loads anything. Each node carries it out before it serves, and then deletes it. An import records an untracked DID in any mirror.

The independent test of that fix found that a node which started late took the list again, if `run` had been given another since, and so undid a `track`. The first shard now records that the cluster has taken it.

**Tests.** `TestANodeThatStartsLateDoesNotTakeTheRestoresListAgain`, `TestNoNodeServesWhatARestoresListRulesOut` and `TestAChosenMirrorKeepsAnImportedUntrackedDIDThatItNeverHad` in `internal/engine`.
