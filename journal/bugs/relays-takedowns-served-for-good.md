# Accounts that a relay had taken down were served for good

**Found by** the independent tests of the sync core, the field reports, backups and the apps. In each case the relay could be asked, and still objected.

**Cause.** All relays shared one review, one count of gaps and one name in a repo's state, and several ways to show an account owed no question.

| Trigger | Fix |
|---|---|
| A relay is added, or another is down | Each relay has its own review. A shard that meets a new relay suspects a loss. |
| Two take it down, and one lifts that while the other fails | The state names every relay that has told of a takedown. |
| A proxy answers 404 during the first load | "No such method" owes a review, as a 503 does. |
| The takedown falls in a gap while the repo is untracked or deleted | A relay's listing clears only a repo that was never loaded. |
| Gaps come faster than the list is read | One whole reading without an inactive row starts the reviews. |
| A backup has the list as read, and a shard that was copied earlier lacks its rows | A shard suspects a loss after each restore. |
| `track` overtakes the purge of `untrack` | The copy stays hidden until the host has answered. |

The new random test found one more: a relay that is left out for a while comes back with its list counted as read, although its takedowns have been lifted. It now counts as new.

**A wrong step.** The first fix let a failing relay keep an account hidden although the takedown had been the host's, and the host had lifted it. The test of the fix found that.
Such a relay now owes a review instead.

**Cost.** A restore, the upgrade and an added relay each cause a sweep of every host and a reading of every relay's list. A relay without `getRepoStatus` gets up to three questions a shard every four minutes.

**Test.** `virtual.TestStories`, `virtual.TestAccountSeeds`, `actor.TestATrackThatOvertakesThePurgeShowsNothingUntilTheHostAnswers`.
