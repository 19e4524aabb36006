# A host's resync dropped repos (pages-9)

**How it showed.** A host of 150 repos reset its connections for 20 s during a resync. Only 133 were fetched. The others counted as in step.

**Cause.** Any failed download cleared the order. Repos whose turn came before the host was taken for down lost it, and the rest waited.

**Fix.** The order stands through failures that may pass, and through cut exports, with the usual backoff. It ends with an export, or with a failure that would only come again, such as an unsound commit.
Live commits apply meanwhile, as they did.

**Not done.** Such a repo still counts as in step, which by its chain it is. Counts are derived from the state, so another phase would need a new cluster version.

**Test.** `actor.TestAResyncOutlastsItsHostsFailures`.
