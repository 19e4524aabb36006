# No cluster runs below version 6

**Problem.** The program could run a cluster at version 4, 5 or 6, which took 86 checks of the version in 62 files. Every fix behind version 6 was absent until somebody raised it (v5-1),
and a node that went back to the fourth release forgot an accepted loss (v5-2). Each new fix had to be argued twice.

## How old data gets to 6

| Way | Outcome |
|---|---|
| Only raise `Oldest` | Not built. Every older directory is refused, and its owner needs a release in between. |
| Start at the old version, and raise by itself once all members answer | Not built. It keeps every branch for that stretch, and one dead node would stretch it for ever. |
| An offline command that rewrites each directory | Not built. Replicas stop at different places in their logs, so each would rewrite other rows. |
| Each node raises the layout as it reads its file, and the leaders migrate through the log (kept) | It needs no vote, since nodes on either side of the raise refuse each other's calls. The file is saved before any group runs, which shuts older programs out. |

The first idea was `max(Active, 6)` wherever the version is read. That is wrong beside the fifth release, whose range is 4 to 6: at version 5 it has a version in common with this program, and would have joined in, writing 5.
So the first controller commits the raised layout, a layout below 6 from the network stops the node, and a member's call is refused while its header says 5. The fifth release then follows the raise by itself, and remains a way back.

**An untouched disk.** Peers used to be asked after both stores were open, which had spoilt a later upgrade once (`bugs/refused-start-spoils-the-upgrade.md`). Now an old or empty directory first greets its peers, as a caller with no cluster and no version, which every release answers.
A peer that is silent for eight seconds counts as stopped. If it was only cut off, the two sides refuse each other, and the raised node cannot go back to a program without version 6.

## Migrations

Five passes each noted their end in their own way. They are now one list with one runner, which sets a pass's mark after its last write. The marks stay five flags in the header and not one number, since the fifth release reads them after a rollback.
The pass that gives early tracks their orders is not in the list: it also follows each narrowing, and waits for the bucket.

**K114.** The third and fourth releases ran the numbering pass without recording returns. A raise now clears that mark in the entry that raises the shard, so the pass runs again, and Tap's unacked events get new ids if it changes a row.
Lapsing consumers was the proposed fix. But nothing records when format 2 ended, so it would have had to lapse every consumer that is behind in its loads.
Two cases remain, both for a consumer that has not read the account's load since the second release: the fifth release did the raise, or format 1 itself purged the account, which left no earlier row.

## Built-in apps and writers

Larkfeed's versions 1 to 3 and the backlinks' version 1 are gone. A mirror that has one builds the present version, and reads get `ErrLoading` meanwhile.
Their rows in the fixtures still test the readers of old layers: a digest of all rows was taken with the old apps, and a stand-in app of that version must read the same.
The writer of packs in rows survives only in a test, to feed the reader.

## Checked on the real programs

Three nodes of each of the first four releases, and the fifth at version 5, with 200 repos and 40 commits/s. One node on this program exited beside the others, with every file's bytes and date unchanged, and its old program ran on.
All were then stopped, two by a kill, and started three times with a crash just before a migration's mark. The old program refused the raised disk, and the fifth release ran beside the new one.
At the end every repo had its host's commit, and Larkfeed's count of posts equalled the records. Larger mirrors were not timed.
