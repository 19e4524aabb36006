# Lost tracks, and the schedule

**Problem.** No host can say which accounts were tracked. The mirror guessed from the rows that were left: a restored shard with no old track, beside one that had some, had lost them.
That missed stale lists, recoveries, salvages that gave way and old backups (retest-4, retest-7, tracks-1, tracks-2), and marked whole mirrors for good (retest-3).

**Rule.** Every restore and recovery of a chosen mirror is marked, unless the bucket has all the tracks. Then only the operator ends the mark. An export cannot, because nothing in it says that it is the latest.
The price is one command after a restore from a file, also where nothing was lost.

| Where the mark is kept | |
|---|---|
| `Recovered.Accepted`, in the layout | It starts a refill, which one dead host keeps open for ever. The operator's word on tracks would also end the mark for repos. |
| A new field in the layout or the header | A restore begins a new layout. A marked mirror that gets a schedule uploads its short list as whole, and the next restore would believe that. An older program drops the field. |
| **Two orders, `tracks-lost` and `tracks-whole`, of which the later holds** (kept) | Backups, salvages, the bucket and older programs already carry and merge orders. The first shard reads two rows for each census of a chosen mirror. |

The bucket does not have all tracks if it holds a list from before orders had places, or the note `tracks-unlisted`, which a mirror of over two million chosen repos leaves (tracks-4). No test has a mirror of that size, so only the reading of that note is tested.

**An early retrack** (tracks-3) had the same place as the untrack in the backup, and lost the tie. Writing such rows one place higher would miss those that exist,
and a recovered shard could write one before its list brought a later untrack. So only a list's rows are moved up, as they are merged.

**A node without `--backup-to`** confirmed orders that the bucket lacked (lists-2). Two more orders say whether the mirror has a schedule. While it has, such a node asks the others for the folder.
If all say that they have none, it notes that. If one is silent, the order is in force but not confirmed. The layout could hold the address, but something would still have to ask all nodes before it was cleared.

**Left.** `trust-disk` on a disk that was old after all marks nothing, since the operator has said that it is not.
