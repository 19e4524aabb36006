# An unhidden host made all other commits late

**Found by** an independent, model-run test of overload (overload-3).

**How it showed.** A host with 70% of 10,000 commits a second was hidden for a minute. After `unhide`, other hosts' commits were 12 to 33 s late.

**Cause.** All its repos applied their inboxes at once, and their checks ranked ahead of live ones, as suits one short repair. Their new frames queued behind that work, and held the shard's room.

**Fix.** Commits that have waited over five seconds are bulk work, whatever kept them. The pacer lets 512 a second go at once, after a burst of 2,048. Past that, a worker applies the inbox
a page at a time within the share, and the repo's new frames join its inbox. Only the frames that were there at first are paid for, so the busiest repo catches up too.

**Cost.** `unhide` can return before the accounts are current. Status counts them as behind.

**Tests.** `virtual.TestUnhiddenBacklogSeeds` and `pace.TestManyLateCommitsKeepToTheShare`.

**Wrong guesses.** Yielding only once the node is late cannot work: all the repos begin before any lateness shows. The first version also let listings call for fetches of revisions that lay in the inbox.
