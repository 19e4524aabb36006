# The bulk files, and the operator's tools on them

An independent, model-run test of 4dd160dd, on the unchanged programs. The scripts take those from `$BIN`, and the nodes' from `$NODE_BIN` if it is set.
They need root, since each makes network and mount namespaces of its own. Some need `mkfs.ext4` and loop devices, and one `strace`. Settings are `name=value` arguments.
Exit status 1 and `BUG` mean the bug, and 2 that the scene was not set. `lib.py` and `world.py` are copies from `../stress`. Causes come from reading.

None of the four loses a confirmed write or serves a wrong record. bulk-1 and bulk-2 pass on d3119853.

## bulk-1: one flipped byte and a restart cost a shard two of its three copies

- **Promise.** CLU-13 and B6; `scrub/source.go`'s rule that a replica is discarded only once it can be rebuilt; and "A follower that needs it then gets a snapshot" (replication.md).
- **Trigger.** A node is stopped while a repo of 4 MB loads. One byte of that repo flips in the leader's `.packs`. The node starts again.
- **Result.** The returning node throws away its whole, sound copy. The leader then discards its own too. One copy is left, `Unavailable` is raised, and no commit applies until a rebuild has ended:
  25 to 56 s for 0.7 to 0.9 GB at a `--copy-rate` of 30 to 40 MiB. That time grows with the shard.
  With `kill=1` the third node dies as the first returns. The shard then stands until the third is back, although two voters are up and one had a sound copy: each snapshot fails at the same byte, and the repair from the host has no quorum.
- **How often.** 3 of 3 with the files out of the page cache. `kill=1`: 2 of 2. With 50 and 500 MB in the cache (one run each), the leader handed over first, and nothing went wrong.
- **Control.** `control=1` (no flip) and `away=0` (no restart) have no lag. Nor has d3119853, with or without `kill=1`, since its log has a copy of the bytes of its own.
- **Cause.** `checkBodies` has the log forget the entry (`raftlog.Group.damaged`), so the follower is offered a snapshot, and `offered` hollows it out at once. But a body is now also the store's value, so that leader cannot give a snapshot either.
  `findSource` then lets the leader discard its replica as soon as one other is whole, without asking whether a quorum would be left.
- **A fix.** While a body is damaged, send that follower nothing and hand over the lead; or let it pull bodies from any voter. Refuse `Discard` while another voter is hollow. With the third node down, the entry could go with a value that is marked as lost.
- **Command.** `python3 catch_up_meets_damage.py`, and with `kill=1`. The first takes two minutes and 2.5 GB.

## bulk-2: a load that a low disk holds pins its shard's files for as long

- **Promise.** CLU-12 (the backfill resumes by itself once there is room), and ACC-6. Only a node that is itself short of disk may be late with an erasure.
- **Trigger.** A disk falls below the backfill's mark while a large repo is part of the way in. Then the operator untracks or erases another repo that lies in the same `.packs` file.
- **Result.**
  - On one node, `untrack` of 200 MB frees nothing, so the disk stays low and the load stays held, which keeps the pin. It was still so after 160 to 200 s. A restart frees the space, and the load ends within 12 s.
  - On three, with one follower low, the erased account stays in the file of the leader, which has 19 GB free. The leader replaces its Raft log every 3 to 4 s meanwhile, and says that it waits for "its Raft log, which a node that is down or being rebuilt may need". No node is.
- **How often.** 3 of 3 each. Only files that a held load has written to are pinned, so about 256 MB for each such shard, and the scripts use one shard. With 64 shards and small repos (one run), untracking did free room.
- **Control.** With `control=1` the disk runs low just before the load: the room is free within 20 s, and the roomy nodes are clean within 30 s. d3119853 passes both scenes.
- **Cause.** `Prepared.sideLoad` keeps its pins in `p.release` until the whole change is published or abandoned, also for parts that the store has already applied. The next `sched.Propose` waits for the strain to end, with no limit.
  `sweep` leaves a pinned file alone, and `erasure.finish` takes every `Pinned` for the log's doing, and loops.
- **A fix.** Release a part's pins with its `sendAhead`. Wait for room only with no body unproposed, or abandon a load that has been held for some seconds.
- **Command.** `python3 held_load_keeps_garbage.py`; `python3 held_load_blocks_erase.py`

## bulk-3: a file that is put back shares its number, and `erase` then leaves accounts on the disk

- **Promise.** ACC-6 and CLU-13.
- **Trigger.** A lone node starts once without its newest bulk file, as after an incomplete copy, and loads some repos. The operator stops it, and puts the file back.
- **Result.** `000008-6.packs` lies beside a new `000008-4.packs`. Sound repos, whose file was never touched, fail their checksums and are marked damaged.
  `erase` says "the last byte has left every node that is up", and the accounts are still in one of the two files.
- **How often.** 3 of 3 that set the scene. In two more runs the same shard wrote first, so the very name was taken, and putting the file back would have overwritten newer data.
- **Control.** `control=1`, where an older file is the missing one: every repo comes back, and nothing is left after the erasure.
- **Cause.** `bulk.Open` takes the next number from the directory alone. `Files.all` and `handles` are keyed by the number alone, so one of the two files is never swept, and reads get each other's handle.
  By reading, a `move` can then write zeros over sound values.
- **A fix.** Keep the highest number in the store, so that none is used twice. Refuse to start on two files with one number.
- **Command.** `python3 file_put_back.py`

## bulk-4: a failed sync of a bulk file does not stop the process

- **Promise.** CLU-14: "A failed *sync* stops the process" (replication.md).
- **Trigger.** `fdatasync` of a `.packs` file gives `EIO` in a flush, and the disk is well again at once.
- **Result.** The node stays ready with no alert, and never flushes again. It spins at 80 to 115% of a core, and `erase` hangs. Commits still apply, from the log.
  By reading it panics at the next append, so this lasts only on a quiet mirror without apps.
- **How often.** 2 of 2. **Control.** `control=1` traces the same sync, and lets it succeed: 3% of a core, and `erase` ends.
- **Cause.** `bulkFS.Create` returns `SyncAll`'s error to Pebble, which tries the flush again at once, and `Files.failure` is for good. The collector's syncs only log it too.
- **A fix.** Have `Files.fail` stop the process. **Command.** `python3 failed_sync.py`

## What held

All with Larkfeed and, except in `recover.py`, `--backlinks`. Exports were compared block by block with the host's, and counts and search hits with the truth. Every file was searched for erased accounts' bytes. The mirrors had 12 to about 100 repos, and up to about 40 MB.

| Script | Tried |
|---|---|
| `fuzz.py`, three runs of 3 to 4 minutes | Three or four nodes with 4 or 16 shards, under loads, repairs and folds. Kills, pauses, power cuts of one and of all (ext4 shut down with no flush), wipes, drains, backups, and flipped, cut or deleted files on one node, running or stopped. All 15 erasures ended, and nothing was found afterwards; a paused node, which the command named as down, wiped on its return. The first run's search could not see packs. The last backup restored right. |
| `fuzz.py nodes=1 faults=kill,power,harm,harmdown,backup` | Backups and erasures went on with damaged packs. Repos whose records had since changed stayed `damaged`, as documented, so that run ends with `BUG`, and its counts were not judged. |
| `salvage.py`, 11 rounds | Two bulk files harmed on a stopped or killed node, then `backup --salvage --data` and a restore. No file's size changed, the short counts that were looked at were marked, and all ended right. |
| `chain.py`, 20 links | Backups with `--base` across untracks, returns, erasures, repairs, folds and kills. Each link restored right, with no fetch. In the six links that were searched, the restored disk lost the erased accounts' bytes by itself. |
| `recover.py`, 4 rounds | Two of three nodes lost in mid-load, twice with a power cut of the third. Then `cluster recover`, and an erasure. |

## Leads

- After a rebuild, 160 to 350 MB of the discarded copy's files stayed for over half a minute, against "needs no extra room". The log still pins them at the one `Recount`, and under 256 MB they then wait two minutes for a flush.
- By reading, the collector does not run during a restore, so a chain needs room for all its links' packs.
- With a node down, an erasure that meets a load in flight shreds the log twice, and may wait its patience twice.
- A lost newest file whose name is used again leaves refs past the new file's end. `move` then keeps that file, so erasures may never end, where a lost older file is passed over.
- A lone node that is killed and then loses a `.packs` file also loses, in a salvage, the later orders in its sound log. The command warns of it.
- The search for erased bytes found packs and rows, but was never seen to find anything in a stage or in the index, whose keys are hashed and packed. So it proves nothing about those.
- Not tried: buckets, `--replicas` other than 3, a disk that is full to its last byte, the daily scrub, the routine pass after a purge, consumers and first-seen times, and clusters of more than a gigabyte.
