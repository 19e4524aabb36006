# Lists, lost tracks and salvages, tried on the real programs

An independent, model-run test of [lists that act once](../lists-act-once.md), [the mark for lost tracks](../lost-tracks.md) and [one source for each shard](../the-fullest-copy.md).
Old data came from the fourth and fifth releases' own programs. `internal/upgrades/testdata/liftings-5` keeps some.

## Bugs

| What went wrong | Cause | Test |
|---|---|---|
| A line was deleted after its lifting, and later added again. The node started, and went on serving the account. | The list's digest was known. | `TestALineThatIsDeletedAndAddedAgainIsNotTakenForDone` |
| A new node with the unchanged file served nothing while any shard was down. The fifth release's was ready at once. | It asked every shard for a mark that the first had. | `joinWhileAShardIsDown` |
| An unchanged file with dates was refused after the upgrade, if a line had been lifted at version 5. The import that the refusal named would have purged that account, and so would a restore's first start. | Below version 6 only the digest without dates was kept. | `TestADatedListThatWasLiftedBeforeVersion6StillStartsAndUndoesNothing` |
| An import purged an account that was let back in before version 6 (lists-1). | Its guard acted only from version 7, and old data opens at 6. It also needed an earlier load, which an account in a standing list may never have had. | `TestAnImportUndoesNoLiftingFromBeforeVersion6` |
| A salvage of several directories took a damaged copy for one late order, and dropped the other copies' orders. | The file had no room for them. | `TestASalvageOfSeveralDirectoriesHasTheOrdersOfAll` |
| A hidden host was dropped with a copy that gave way, unless that was of the first shard. Found by reading. | A filter for the bucket's layout. | `TestAnyShardsCopyGivesTheHiddenHosts` |
| A time with a space for its `T` was refused. | | `TestATimeMayHaveASpace` |

All are fixed. While a node of the fifth release still runs, an import has no such guard, since that node cannot answer the call.

## An early `unhide` in a mirror that took no list

An import of an undated line hides that account again, which deletes nothing. The state has no trace of a hiding that has ended, and the change log soon loses its own. The same goes for an account that was let back in before its first load or its purge, which such a line purges.
So the mirror would have to ask about every such line.

| Ask in | Why not |
|---|---|
| Every mirror | Each import of takedowns would be refused, also where nothing was ever lifted. |
| Mirrors that this program has raised from below 6 (added later) | It is not enough: a rolling upgrade goes through the fifth release, whose raise left no mark. |
| Mirrors whose layout shows a raise | A restore begins a new layout, and the raise to 7 looks the same. |
| Those with a digest from before version 6 (kept) | It is exact about the mirror's age, but only there. |

## What held

- retest-8's `standing-recovered`, by both ways of upgrading: 20 of 20 accounts were served after the recovery, the restore and a restart.
- A real recovery from the fourth release's backup kept twelve accounts that were untracked and tracked again before the raise (tracks-3). Its mark outlasted a restart, and reached the export.
- `--collections` left out: at a restart of one node and of all, on a wiped node, after a restore, and after a recovery of the first or another shard.
- 102 ways of saving a list: each gave the same list, and so passed as unchanged, or was refused with its line or cause.
- A changed file with an undated line that was lifted is refused, as its import is. The line may be meant anew, and both steps in the message work.
- `listed-2` can no longer set its scene, since it erases by a restart. `firstShardGoesBack` has the same old disk of the first shard, with an erasure, an untrack and a hidden host.
