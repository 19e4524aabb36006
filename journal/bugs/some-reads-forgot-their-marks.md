# Some reads forgot their marks

**Found by** an independent, model-run test (counts-8 and 12).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A route that called `Records`, `EachRecord` or `Log` found nothing of a repo that awaited its load, with no mark | Those reads noted no gaps | Records carry their shards' gaps, as reads of apps do. `Log` takes the recent census. | `TestMarksFollowOrdersAndSettings`: `readsOfARepoThatWaits` |
| A node that was paused for 17 s lacked `takedowns` in its first answers | The word of the other nodes had lapsed, and the stored one stood in only after a start | It also stands in for 3 s of answers after each lapse | `TestAMuteRelayMarksTheFirstAnswersAfterAPause` |

The cost is in [the design](../owed-marks.md).

**Left.** If a relay falls mute while a node is away, that node's answers lack `takedowns` until it is next told, which is within a second of its return.
