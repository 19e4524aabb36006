# A second backup holds what has changed

**Problem.** Every backup was the whole store, 9 TB at full size. Since app rows went into layers it also began by merging each shard that had had a purge, which at
full size is all of them. A day changes about a hundredth of the store.

## Finding what has changed

| Way | Verdict |
|---|---|
| Copy Pebble's new files | Files belong to one node and mix shards. A failover, a rebuild or the eraser's pass would make all of them new, and they hold deleted rows. Not built. |
| Rows above a sequence number | The numbers are one node's, and compactions zero them. Not built. |
| Replay the change log | It has neither first loads nor app rows. Not built. |
| Hash chunks of all rows | Writes little, and reads everything. Not built. |
| Use what never changes, and compare the rest (kept) | Packs and layers are over 95% of a store, and are named by IDs. |

- **Packs.** A backup's note has a bitmap of its copies. New copies are sent, and vanished ones deleted. Only a fold changes a published copy, so it leaves a mark for each pack, dated by the number of
  backups begun. The date is put in as the entry joins the log: a fold is prepared earlier, and could else slip past a backup. Marks for whole copies would have been simpler, but the scrub folds
  every active repo weekly, and those hold most of the records.
- **Layers** differ between replicas, and the weekly rewrite renews all their bytes. But the published layers are numbered alike everywhere. Each layer now records the last number in it, and a backup
  puts a cut into the log that merges respect. The next one keeps the base's layers up to a number at which a layer of today also ends. Two cuts are kept, or a failed backup would cost the next its base.
  The first rule that we thought of was "no layer lies across the cut". That is wrong when a merge has left nothing: the base's rows would come back without their deletions.
- **Small rows** are sent whole to the command, which compares them with the chain. Hashes in the base would have spared the need for the whole chain, but with 3M of 40M repos active in a day, nearly every chunk of
  states differs. And a backup whose bases are missing should fail when it is made. A deletion names only the keys around it, since a deleted key can be a purged person's.

A restore merges the files into one whole stream, so the nodes know nothing of chains. A base is named by its checksum. Each shard also records the hash of each note, after the snapshot and through the log.
An old disk that is put back, or `trust-disk`, keeps the cluster's ID and uses other IDs again; without that record such a cluster would write a backup that restores wrongly.

## Purged people

We had thought that filtering while copying "is a merge whose result is thrown away". It is far less. Nothing is compared or written, a layer without a purged repo passes unread, so do blocks of counters,
and only a block with such a row is encoded again. Its label goes too, since that is its last key.

One node on a small machine held 47.7M records with Larkfeed's version 1, and 300 of its 24,000 repos had just been purged. One run each, on the same repos:

| A whole backup | Time | The node's CPU | It read | It wrote | The file |
|---|---|---|---|---|---|
| After a forced merge | 54.8 s | 59 s | 6,851 MB | 1,556 MB | 5,100 MB |
| Filtered (kept) | 28.1 s | 31 s | 5,433 MB | 143 MB, in its ordinary merges | 5,279 MB |

So the merge doubled a backup, and by arithmetic would have written 2.3 TB for each at full size. It would also have made every layer new, and so part of every backup of changes.

Items in the apps' logs and entries in the change log used to be erased up to 10 s and 1 s after a purge, so a backup in that time held them. It now waits for both.
Entries that a consumer has not acked stay, since that consumer may resume from the backup.

A chain of four was also made on three nodes under traffic, with a node killed before the second, and that one rebuilt and another killed before the third. The files had 116, 0.5, 1.3 and 3.4 MB,
and the restored node gave the same 1,064 answers.

## Not done

- A fold's marks stay for as long as their copy, at about 45 bytes for each pack that was ever folded. Backups leave them out.
- The change log is read whole each time, though it only grows at its end and loses purged repos. It is three days of changes.
- The command could fold a chain into a new whole backup without the cluster. `Chain.WriteWhole` does that for a restore, but its result would still hold purged people's app rows.
