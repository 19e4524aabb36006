# Repos that nothing would look at again

**Found by** the independent test of the sync core. Most read `synchronized` while they differed.

**Cause.** The next look was planned only by events, and these ways planned none.

| Trigger | Fix |
|---|---|
| A chosen repo moves while its events are lost, or its handle changes while documents lag | Each chosen DID is looked up by the clock, and by `resync`. |
| A DID is tracked just before it resolves | The same. |
| A mirror of the whole network is narrowed | The same search gives a poll to each repo that lacks one. |
| A chosen repo's host lacks both status methods | The header of `getRepo` names the commit. |
| An unlisted account was hidden before its first load, and commits | The commit prompts a check. |

**Cost.** One lookup for each chosen repo every four minutes, 200 a second at most, and one at a time for each shard. Beyond about 100,000 chosen repos, or sooner with a slow directory, a round takes over ten minutes.

**Test.** `virtual.TestStories`. `virtual.TestAccountSeeds` states the invariant: after any history of takedowns, moves, failing servers and changes of scope or relays,
the mirror matches within ten minutes, and then finds a commit of every repo with no event.
