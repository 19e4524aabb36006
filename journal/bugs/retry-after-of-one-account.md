# One account's `Retry-After` was obeyed only every other time

**Found by** the independent test of the sync core.

**How it showed.** A `getRepo` that got 429 with `Retry-After: 20` was repeated after 1, 2 and 4 s.

**Cause.** A fetch gives up at its second 429, and dropped that reply's header. The host's owner sets no pause for a refusal that is one account's, so only the repo's own backoff was left.

**Fix.** The node remembers until when each refused question must rest, and fails it without a request meanwhile. Sleeping in the fetch would have held one of the host's four download slots.

**Cost.** The repo's backoff grows during the rest, so the next request can come up to twice as late as the host asked. The memory is the node's, so a new leader may ask once too early.

**Test.** `hosts.TestRetryAfterHoldsForTheCallersNextTry`.
