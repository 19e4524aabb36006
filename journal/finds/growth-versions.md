# Old versions: an independent check

Real programs on a busy machine: 45b8896, 587801a and f8c0463 against afc2dcb5 with the fix below.

## Found and fixed

`TestBesideAnOldClusterANodeExitsWithItsDiskUntouched` had failed once on a starved machine. Its old peer now leaves the first greeting unanswered, which showed two causes in `CheckOldPeers`:

| Cause | Failed before | Fix |
|---|---|---|
| An empty directory did not wait for a silent peer, and was refused only after its stores were made. | 5 of 5 | It waits, for up to 8 s, until any member answers. It could not have joined before that, so an ordinary wiped node starts as soon as it did. |
| Silence was told by the error. Both ends watch a call's deadline, and if the other notices first, the error is not `DeadlineExceeded`. So a **member's** disk was changed beside a busy old cluster. This cause was read from the code. | 1 of 5 | Any failure at or past the deadline is silence. |

Afterwards 150 of 150 starts passed. The price: an empty node whose listed peers are all silent starts to listen up to 8 s later.

## What held

Three nodes of 45b8896 with Larkfeed, `--chosen`, 62 repos and 15 commits/s, with hidden, unhidden, erased, untracked and tracked accounts, a hidden host and a consumer. Six runs, of which one went on to the restores.

- One node, stopped or killed, on the new program: it exits, names the step, and every file has its former digest. The old program takes it back.
- One node is paused while more orders are given, and then killed. The others are stopped or killed. Two start on the new program, and one of those is killed three times within 3 s. The third starts late, first with the old program, which is refused.
- Every node then serves exactly the expected accounts, before and after the raise to 7. Commits equal the hosts'. The exclusions are the same. The consumer goes on from its old cursor, and equals a fresh one (compared in the three runs without `trust-disk`).
- That release's backup, restored to three nodes with its later list: later `unhide`, `unerase`, `track`, `hide`, `untrack` and `erase` hold through a kill of all nodes and the raise.
- The same backup, restored with the list from after those orders, serves exactly the same accounts.

**Nothing serves until the late node is up,** even after clean stops, since no old program leaves a seal. Status names the node, and `trust-disk` ends the wait in a second, at its usual price for new consumers' names. The guide now says so.

## Cases that start old releases

| Case | Result |
|---|---|
| backup-7, backup-3 (also `upgrade`), K130 | Pass |
| `stories.py first_releases`, without 137e834 | 4 stories, 1,192 orders, no bug |
| backup-4 | Outdated, and stalls on 886c3343 too: its `erase` waits for its own consumer. It passes with `--hurry`, and as `keep`. |

## Replaced tests

Those whose diffs were read ran this program below version 6, which it can no longer do. `TestLaterOrdersHoldOverABackupFromBelowVersion6` takes the place of `backupFromBeforeTheRaise`, with a list where that had a bucket. No test guards these now:

- A labeler's second reading after the raise, which gives each version of a record its label, and a stream that lacked its start before the raise.
- A recovery or a salvage of a mirror whose tracks are from before version 6. Only their orders are checked.
- A loss that was accepted before the raise, through a backup and a restore.
- A restore's list as format 2 noted it.
- A unit test's fold of a pack in rows.
- The raise of several nodes, which only the runs above and `stories.py` play. The fixtures are single nodes.
