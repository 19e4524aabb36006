# A node's list acts once

**Problem.** `run --exclusions` was carried out at any start that found its digest missing. Each way of losing the digest then purged or erased accounts that had been let back in:
an old disk, a recovered first shard, and last a recovery followed by a restore (retest-8, 20 of 20 accounts in 4 of 4 runs). Each repair was one more guess: a copy of the last list on the node, a digest with the cluster's name, a vote among the shards.

| Option | |
|---|---|
| Believe any shard's digest | Ends retest-8 in a rough patch. A start can still delete, so the next loss of a digest erases somebody. |
| Ignore the file after the founding | Somebody adds `erased,...`, restarts, and believes that it is done. |
| **Apply it at the cluster's birth, and only check it later** (kept) | A lost digest can now only refuse a start, and the refusal names the import. |
| A mark for each line | It would tell an old line whose order was lifted from one that is meant anew. But marks are kept in every shard's memory, and a list can have millions of lines. So a *changed* file with such a line is refused, as an import of it is. |

**Birth** is a file in the node's directory, written before it founds or joins, or left by the restore. It goes once a start has passed, so a kill in between loses nothing.
A flag in the layout would hold up every node until the one with the list came back. A node that joins while a founder is still at it waits for that, and then checks.

**Liftings from before orders had places** have no row. Two places could still undo one:

- A restore's first start. It leaves out the undated lines of a known list, if any shard has a digest from those days.
- An import (lists-1). We first meant to have every import ask before it purges a served account. That would break each scheduled import, and no header says whether a mirror is that old.
  But the change log notes of each load whether the account had been gone. An undated line for such an account is refused, unless a row says who let it in. An account that was deleted and came back is refused too, which costs one date.
  That missed the commonest case: an account that the founding list had kept from ever being loaded. So in a shard that took a list in those days, every undated line about a loaded account or a host is refused unless it is in force.
  In other old mirrors an early `unhide` leaves nothing either. So this program marks each shard that it raises from below version 6 as if it had taken a list (`Header.EarlyList`), which needs no new field.
  Such a mirror asks for a date on each line about a loaded account, for good. A mirror that the fifth release raised, and that never had a list, has no trace of its age, and stays open. See [the test](finds/growth-orders.md).

**A list that comes back.** A line that is deleted after its lifting, and added again, gives the old digest. Nodes may have different lists, so the shards cannot tell which is the later.
Each node keeps the digests that it has started with, and checks the lines of one that returns. Keeping only the last digest would refuse a node that was down while the file changed and a line was lifted.

**`--collections`** was said to count only at creation, while a restart without it was taken for `*` and refused. No setting now means whatever the mirror keeps. A list that it never had is still refused, since whoever gave it expects a change.
