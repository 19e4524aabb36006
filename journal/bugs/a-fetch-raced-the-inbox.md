# A fetch raced the commits in the inbox (crawl-3, crawl-4, unhide-1)

**Found by** independent, model-run tests, and by `TestUnhiddenBacklogSeeds`. Up to 21,000 of 33,000 commits came as snapshots: after a restart in a replay, an outage of the directory, or `unhide`.

**Causes.** A live commit that reached a repo before its inbox's review was taken for a gap. And a listing's revision counted as missing while it waited in the inbox for a key. Either way the fetch was due in half a second, and beat the replay.

**Fix.** A live commit joins an inbox whose review is due. No fetch is called for, begun or published while the inbox has an unjudged commit that follows the held one. That is judged from stored rows, so a new leader knows it too. See [the rule](../waiting-before-a-fetch.md).

**Cost.** One read of the inbox at each of those steps, if it has unjudged commits.

**Tests.** `TestDelaySeeds`, and `TestUnhiddenBacklogSeeds`, which now plays nine seeds.
