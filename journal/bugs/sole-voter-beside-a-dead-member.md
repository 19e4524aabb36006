# An old disk served alone if its layout had a dead member

**Found by** an independent, model-run test of replication (quorum-2).

**How it showed.** A disk was copied while its node was the only voter and another member was dead. The cluster grew at new addresses, lost power, and that node started first on the copy.
It served an erased account and confirmed a `hide` that was then lost, although `--join` named the new peers.

**Cause.** The wait for peers that the disk has never met applied only to a layout of one row.

**Fix.** It applies to every replica that is its group's only voter, whatever else the layout lists. The node greets until one answers.

**Cost.** Such a node waits for a peer or `trust-disk` if `--join` names a machine that is yet to be started, as a lone one did already.

**Test.** `cluster.TestADiskFromWhenTheOnlyOtherMemberWasDead`.

## Growth at addresses that the disk knows (K160)

A cluster shrinks to one voter, whose disk is copied. It grows again at the addresses of its dead or removed members, and the copy then starts alone.
Its disk, its flags and the silence that it meets are those of a plain restart just after the shrinking, which must go on (history-4). So either both wait or neither does, and at first neither did.

**Fixed for copies of files.** The disks are the same only in their bytes. `raft/mark` holds its own time of birth, which `cp`, `tar` and `rsync` cannot keep. A directory whose mark does not fit waits for every address in `--join`.
Inode numbers were passed over because they are reused, and change times because `chown` moves them. `engine.TestOnlyACopyOfAShrunkenClusterWaitsForRemovedAddresses` shows it.

**Fixed for snapshots.** Both now wait: an only voter waits for any address in `--join`. The hard part was history-4, a kill just after `remove` has returned, before anyone could edit the flags.

| Option | Why not |
|---|---|
| Always wait | history-4 stops again. |
| Never admit a node at a removed address | Scaling down and up with fixed names is ordinary, and a dead member may simply return. |
| A note in memory-backed storage, deleted before growth | It is outside the data directory, and stays true on a machine that the volume has left. |
| A recent stop by the wall clock | A machine with no clock of its own restores the time from the same snapshot. |
| **A pledge by the machine's uptime** | Chosen, and the only one built. |

While it is the last member, the node keeps a file that names this boot, and an uptime 15 s ahead. It promotes nobody before then. A start that reads any copy of that file, on that boot and before then, knows that the cluster has not grown.
One clock that never goes back makes and reads the pledge, so only order matters.

**Cost.** The last node of a shrunken cluster waits after a reboot, a stop of over 15 s or its upgrade, until the removed nodes are taken out of its `--join`. It logs that in advance. Growing again takes up to 15 s longer.

**Tests.** `cluster.TestADiskFromBeforeGrowthAtTheSameAddresses` and `TestTheLastNodeGoesOnAloneOnlyWhileItsPledgeHolds`. A node whose `--join` names no peer still cannot know.
