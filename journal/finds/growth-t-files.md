# The life of the bytes in the bulk files

A model-run test of [packs and stages in files of their own](../written-once.md), on real processes: one to five nodes, 100,000 to 1M records, and 1 to 64 shards.
Records were judged by the simulator's revisions and by a hash of each export, with the first-seen times. Erasures were judged by searching every file for CIDs that only the account had, in the forms of both packs and rows.

## Bugs

| | Promise | Trigger | Cause | State |
|---|---|---|---|---|
| 1 | Damage is repaired, and what was saved stays. | Delete or replace the `.packs` file that a running node is writing. | Its handle went on taking writes. A lone node fetched each repo four times, into the deleted file. If the file was also open for reading, nobody noticed: 50 s of folds went into it, and a restart lost 11,342 of 14,344 first-seen times. | Fixed: each append first checks the file's name and size. Each repo is now fetched once, and a member rebuilds the shard at that append. |
| 2 | A fifth of the packs may be garbage, or a twentieth on a tight disk. | Untrack 110 of 300 repos. The packs stayed at 71 MB. | The file being written was ended only once half of it was dead, whatever the disk. With 64 shards, that is every file of a mirror with under 16 GB of packs. | Fixed: it follows the stream's allowance. The packs fall to 46 MB, after the two minutes that dead files wait for a flush. |
| 3 | An erasure leaves no byte. | Lose the newest file while stopped, with a repo that cannot be mended. Erase an account that was written after the start. Shown in a unit test only. | The lost file's name is used again, so the old refs point at other people's packs. A move copied those bytes along, although their checksum failed. | Fixed: a move writes zeros for such a value, and reports it. If the lengths of the stale refs add up to exactly the garbage, the file still passes for clean. |

`TestAFlippedByteIsNeverServedByOneOfThree/.sst` failed nearly always, and the test was wrong. The largest table now has the shards' small rows, in 8 KB. A start needs its first block, so the member rejoined empty, as documented, and counted no rebuild.
That case now accepts either cure, and the other two forbid the rejoining.

## Still so

- **Untracking on a nearly full disk can fill it for good.** With 64 MB free of 400, the purges of 140 repos took all of it, and the node stood until space was freed. d3119853 did the same with 15 MB free. A purge writes the old records to the change log before anything is freed.
- A file that is deleted while it is open, and is not written again, is missed until the daily scrub. By reading, blob files are too.
- An erasure of a repo in mid-load takes 70 s on three nodes. By reading, the followers keep its announced bodies for a minute.
- A lone node that is killed, and then has a damaged body in its unflushed log, does not start, as with a damaged log. It names the file, and can be salvaged.
- One of four copies made with `cp -a` of a running node was refused for its Raft log. The other three gave right answers.

## What held

| Area | Tried |
|---|---|
| Erasure | With a node down; of folded and moved packs; of a repo of 400,000 records in mid-load; seven in a row with `kill -9`; under a stalled backup; on a tight disk, and one that filled up meanwhile; with 64 shards and `ulimit -n 512` |
| Damage | Packs flipped, cut, deleted and swapped, and stages deleted, on one node and on three, stopped and running. No wrong answer was served. A lone node without its stages raises `DiskDamaged`, and a salvage brings it back. |
| Backups | A chain of ten under folds and across an erasure; each replica's stopped directory; a bucket's schedule; `cluster recover` from copies and a backup. All had the same records, times and counts. |
| Churn | 150 s of resets, rewrites and cut exports, while three nodes became five. Shards that left took their files along. |
| Upgrade | 886c3343 with data and traffic; a canary and its rollback; the raise; a chain of backups across it; an erasure in blob files and `.packs` at once. After the raise 886c3343 refuses the directory and the backups, and harms neither. |

The tests that changed with the files read `.packs` where they read `.blob`, and are as strict. One repair still runs on version 6's blob files.

## Not tried

Full size, files that reach 256 MB, `rsync`, `EIO` from a real disk, `export --follow`, and the routine pass after a purge, which has only its own test. Stages were not searched for an account's app rows.
