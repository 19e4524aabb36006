# Finds in Tap's hold and the other outlets

An independent, model-run test of the real programs, on four cores of a very busy machine. The rig is `outlets` in `last-cases.tar.gz`.

## Bugs

| Bug | Cause | State |
|---|---|---|
| The app keeps `handle.invalid` after a restart or a large backfill (handles-1). | Checks waited in memory. | Fixed: [stored checks](../stored-handle-checks.md) |
| An account's return waits two holds after a move. | Both copies of its deletion began one. | Fixed: `TestAReturnWaitsOneHoldAfterAMove` |
| A slow client can apply a handle's late verdict after a newer identity event, if the hub moves in between. Found by reading. | The verdict is in no log, so the next hub does not hold it. | Fixed later: `TestALateVerdictIsHeldAfterAMove` |
| While the hub moves more often than once a hold, a held delete never goes. A recorded run with a fault every 4 s had one wait for 155 s. | Each hub sends the create again, and holds it anew. | Open. It only delays. A second saved position would end it. |

## What held

| Tried | Result |
|---|---|
| `late-fuzz` on three nodes, with three slow clients | Exact once with kills, stops, pauses and drains, and twice with erasures and returns too. Those two had no flag 50 s after the last fault. |
| The same with two nodes of 886c3343, and prompt clients | Exact, in one run |
| `hub-moves` | Exact |
| The tests of Tap in `interop`, with the npm client | All pass. |
| 91,000 waiting events in 40 repos, half of them deletes, and a kill | Exact by each repo's count after 39 s, in 290 MB. Quiet repos' new posts took under 2 s. A busy repo's waited up to 8 s behind its own events. |
| 114,000 in two repos | Exact after 50 s, in 320 MB. Quiet repos as before. A new post of those two took the whole 50 s, since a repo's live events go one at a time. |
| The groups `consumers` and `connectors`, before these fixes | 35 of 38 pass. `backup-4` failed before too, and the other two are below. |

A backfill of 150,000 records, with the two programs in turn:

| | 886c3343 | Now |
|---|---|---|
| Seconds, in six runs | 5.3 to 8.5 | 5.8 to 8.6 |
| The node's CPU seconds, in four | 1.7 to 2.4 | 1.6 to 2.4 |
| With a kill in the middle: seconds, in four | 6.5 to 11.5 | 7.4 to 12.3 |
| With a kill: events | 225,000 | 225,000 |

The time's medians are about a tenth higher now, and the CPU's are not. The noise is larger than that.

## Tests that were replaced or eased

- `TestABusyRepoWithABrokenExportIsNotDownloadedForEachCommit` keeps its limit. `request` gives no `Fetch` without a key, so its former set-up was none that a node can reach.
- `K115` looks for the delete 100 s after the create, and the hold ends at 123 s. Its successors demand the same order, and the delete as soon as the hold has ended. They are less strict in time, as the design is.
- `sinks-7` needs `resume tap`, which is refused. `TestALostShardCostsTheSinkThatShardAloneAndTapItsTables` demands the refusal of the real program, and an exact app after the drop.

## Not mended

These were only argued, and nothing was built: K178 on [Jetstream's second protocol](../bugs/jetstream-cursor-from-a-fast-clock.md), and mends-8 for [copies without times](../bugs/a-copy-without-a-mark.md).

- **K179, other views.** Only a sum has a difference that can be inserted. An aggregate's state cannot be subtracted, and a refill would lose a view's history.
- **Other consumers' resumes.** The mirror cannot name what it has lost. Refusing them too would be exact, but `resume` is what the last release's manual offers an app that cannot replace a repo, and it states that risk.

Not tried: a webhook with faults on the real programs, and any of this at 15,000 commits a second.
