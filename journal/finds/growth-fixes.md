# The last fixes of wrong answers and of the voters

An independent, model-run check, on four cores of a busy machine.

## Bugs

| Bug | Cause | State |
|---|---|---|
| **One old disk beside a lost one lost confirmed writes, and nobody was told.** On real nodes, 20 of 20 orders to hide were lost, with three voters and with two. | A rebooted disk was believed unless something showed it to be old. | Reverted: [the stories and the options](../sealed-starts.md#a-reboot-beside-a-lost-disk). `TestAnOldDiskBesideALostOneWaits`, `cases/old_beside_lost.py`. A reboot beside a wipe needs `trust-disk` again. |
| An import just after the first start on early data was accepted, and undid a lifting. The test of it failed in 1 to 3 runs of 12. | A replica answered before the leader's first entry had marked the header. | Fixed: the reader applies the leader's rule. `TestAnEarlyShardIsKnownBeforeItIsRaised`. The old test then passed 40 times. |
| A list whose title was `Ordered At` silently lost every time, and every lifting. | That column was taken for notes. | Fixed: `TestTheTitleOfTheTimesMayBeWrittenAsWords` |
| A list with its hosts in another column was refused as "not a status and one name", though it had one of each. | | The message names the column and the cure. |
| A restore beside four nodes of 886c3343 waited for ever, with no message. | An unknown call counts as an unreachable node. | Fixed: it ends, and names the node. `TestARestoreDoesNotWaitForNodesOfAnotherRelease` |

886c3343's own `restore` beside nodes of this program also waits without a word, and did so for the 50 s that it was given. That stays: the changelog asks for one release on all nodes.

## Successors of the outside cases

All pass on real nodes after the revert, once each. So does `clone.py`.

| Case | Successor in `internal/cluster/cases` | Difference |
|---|---|---|
| quorum-10 | `former_disk.py` | Only `--dead-after 10s` |
| quorum-12 | `remove_refused.py` | Only `--dead-after 10s` |
| record-4 | `disk_back.py`, which is new | The same faults, 64 shards, the same read and the same limits. It waits for the pair in place of 17 s, and also asks for a leader of every shard. The network is `atsim`'s, without the recorder's 20 large repos. |

## What held

- **Lists.** Of 108 variants of two lists, 72 were read like the clean one, and two had no rows. 32 were refused with their line or as empty, among them a title above the columns, `sep=;` and an offset without a colon. One was the bug above, and one broke the test's own script. A host beside a DID, in a column of its own, is a note.
- **A restore** by this program beside two nodes of 886c3343 ends well, since it has every shard itself. The three deleted pins were of calls that only a restore makes.
- **Tap's repeated identity event.** `TestASlowClientEndsWithEachAccountsLatestIdentity` is new: late verdicts, renames, takedowns, moves and slow clients, at random. It found nothing, and fails once the repeat is taken out. The repeat has the first copy's id, so an app that drops repeats by id gains nothing from it.
- **The labels' place, and the merged orders of a salvage** were only read, and their tests run. A saved place is no longer tied to the labeler's host. After a renumbering it can be wrong, which by reading only leaves new labels to the history.

## Replaced tests

Those of the voters that had been eased or changed for the believed reboot are back as they were. The four lists that moved from "is read" to "is never misread" are the two forms that are now refused on purpose.
Not checked: the move of `cluster`'s tests to virtual time, and `stories.py`.
