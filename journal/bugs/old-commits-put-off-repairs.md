# Any trickle of old commits put off repairs for ever (crawl-5)

**Found by** an independent, model-run test. A lost last commit was not fetched in ten minutes, beside a second relay that was 17 minutes behind, or one account with a slow clock.

**Cause.** A listing waited while the node's last commit, from any source, was older than the listed one. That had no bound.

**Fix.** Lateness is judged for each source, by three hosts, and awaited for six minutes at most. See [the rule](../waiting-before-a-fetch.md).

**Cost.** Behind a relay that is over six minutes late, listed commits are now fetched.

**Test.** `shard.TestHowLongStreamsAreAwaited`.
