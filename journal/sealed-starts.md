# Sealed starts, and empty disks that take a seat

It replaces [absent-votes.md](absent-votes.md), and narrows [old-disks.md](old-disks.md) to the starts that cannot show their disk to be current.

## The problem

Every start doubted its disk, and had to hear every voter. To make that bearable, a voter that was silent for 10 s lost its vote. On real nodes that gave four stops with two of three nodes up, and one loss.

| Story, on three nodes with 16 shards | Before | Now |
|---|---|---|
| B is killed and restarted 2 s after C is lost | Stopped until `trust-disk` | 0.5 s |
| The same by SIGTERM | The same | 0.3 s |
| C is paused for 16 s, B dies, and C returns | Stopped until B returned | 1.2 s |
| B dies while C is rebuilt | The same | 1.0 s |
| B restarts and C is wiped while A is cut off | Half the shards stopped with all nodes up | 2.0 s |
| A copy of A takes over in a pair, and B returns on an old disk | 20 confirmed orders lost | The copy waits |

The times are single runs, to a confirmed write in every shard, on four shared cores. Seals end the first two, keeping the votes ends the third and the last, and seats end the fourth. The fifth needs seals and seats.

## Where a seal lives

A disk is current if it holds the end of its run, and no later run has taken part.

| Place | Outlasts | Why not |
|---|---|---|
| The log's last record, at a clean stop | A reboot | It is copied with the disk. A copy of A takes over, and B goes back to a sealed disk that names A. The original A vouches for it, and a write is lost. |
| The data directory, with the boot id and the file's time of birth | A crash | A volume's snapshot that is put back on the same boot passes. |
| That, with the machine's id | A reboot | The same, and containers have no such id. |
| **A `tmpfs` outside the data directory** | A crash or a stop | Chosen. A reboot loses it, even a clean one. |

So no copy of a disk has a seal, and the story in the first row loses nothing (`TestACopyAndAnOldDiskLoseAWriteOnlyIfTheSealGoesBackWithTheDisk`). It costs one write and one rename in memory for each sync of the log.

I had taken a `tmpfs` to be out of a backup's reach. An independent test copied both directories of a running node, put both back, and lost 24 of 24 confirmed orders. Backups of a pod do just that.
So the file now holds its inode's identity. That alone would not do, since `cp` writes over a file and keeps its inode. The file's change time would show it, but cannot be stored in the same write. So each write also renames the file.

The seal counts syncs, and the ranks of the peers that are pinned on disk. Without the second count, an idle node's copy could pass although it had forgotten a peer's clone.
The run is pinned on its own disk before the log is opened. Otherwise an old copy that had been opened once on another machine would have as many syncs as the seal.

## A sealed start keeps its rank

My first design let a sealed start outrank all earlier runs, as any start did, and asked a voter whether it knew of a later run. That fails in two ways. A peer pins only the highest run, so the asker's own pin hides the rival.
And the voter that answers may have left the group: a copy that started since had no need to hear it. `TestASealedStartMustNotOutrankACopy` has the loss. Three thousand random walks did not find it.

Now a sealed start has the *same* rank, and only a higher boot. To the rest of the system it is the earlier run, which was paused. A copy that has run elsewhere outranks it, and the [pins](clones.md) deal with that as before.
No new argument is needed about members or five voters, and any node may vouch.

## What vouching is still for

With the seal tied to its machine, the only rival of equal rank comes from a machine that was put back *with its memory* while the node was stopped. The old rule survived that, so this one must.
Two starts from one seal need vouchers in common, so most of the named peers must vouch. Letting any one peer do so lost a write in the 368th walk.

The price: if B ends while both A and C are in reach, and C is then lost, A is only half of those named. The lowest id breaks the tie, so half of such starts go on. No rule can let both A alone and C alone do.

A voucher's memory of the runs that it has met is in its own seal. One voucher must have stayed up, though, so that a start never rests on seals alone.
A claim that fails takes a new rank, and hears every voter. It first waits 0.8 s after some replica could do without it, since on nine nodes the other replicas may still need it.

## Seats

An empty node was a new member, so its admission and each promotion needed a leader. For groups of two, a survivor could force a change of members, in about 400 lines.
Now it takes its predecessor's id, and is the oldest copy of that disk. Its hearing, its floor and the pins are the old ones. A former disk that returns is just an old disk.

- **Two empty disks must not outvote the survivor in silence.** So a blank replica says so, and a group waits if most of its voters are blank or unproven. A seal that matched counts as proof here even if nobody vouched, which is what lets a restart overlap a wipe.
- **It copies before it votes,** from a voter if there is no leader. Its floor alone would make the vote safe, but no write could be confirmed any sooner.
- **I first gave every empty node its seat.** Two wiped nodes that were meant for a new cluster then joined the remains of the old one for good. A seat is now offered only if some group could go on with it.
- **The note that a disk is blank was removed without a sync.** A later power cut of two nodes brought it back, and every shard waited (`virtual.TestSeeds`, seed 42).
- **A recovery could put a shard on a blank node,** which then waited as the only voter of a blank group.

## Groups of two remain

After `--dead-after` a node still loses its vote, so that a reboot in a long outage goes on. The copy and the old disk can then meet again. A start at a new address therefore also hears the learners, which keeps the copy from taking over while the third node is away.
If the third node answers the copy, and is away again when the old disk starts, the write is still lost. That start hears just what a plain reboot hears, so only giving up pairs altogether would close it (`TestInAPairAnOldDiskBesideACopyLooksLikeAReboot`). It takes two bad disks of three.
Refusing the copy does not help: at its original's address it is a reboot too. Nor does giving the third node its vote back first, since the old disk and the original both still name the pair.

## A reboot beside a lost disk

A wipe that overlaps another machine's reboot waits for `trust-disk` with all nodes up, since the rebooted disk is unproven. We built a rule that goes on there, and **took it out again**. Its code and tests are in `sealed-starts-believed-reboots.patch`.

No rule can always go on there and always wait for an old disk. Let A be cut off, B and C confirm a write, and C be wiped. B on a copy from before that write leaves the same three disks as a plain reboot would, had the write never been made.

| Option | |
|---|---|
| **Wait** | Kept. One lost disk beside a reboot needs an operator, whose `trust-disk` loses nothing if the disk was current. |
| Believe every disk that is not empty | It silently gives up every case of an old disk beside a lost one. |
| Leave a mark on the disk at a clean stop | It is copied with the disk, and a power cut leaves none. |
| Have peers remember each disk's count of syncs | New messages, and the count means nothing once an old disk has run for a while. |
| Believe it once it has heard every voter, unless something shows it to be old | Built, and reverted. See below. |
| The same, and tell consumers as `trust-disk` does | Not built. Readers would still be served accounts whose hiding was lost, also if the empty disk was only a volume that had failed to mount. Tap would still need an operator. |

In the rule that was built, three things showed a disk to be old: a later seal on its machine, a later run that a peer had met, and an entry that all replicas had, which heartbeats already name. The first two were noted on the disk, so that another reboot did not clear them.
The node judged itself and said so in its answers. If each hearer judged, the empty node could act on B's answer before A's evidence had come.
A leader may commit what it has not stored, so "all replicas have it" had to stop at what the leader had applied. Otherwise its power cut looked like an old disk.
It passed 500 walks of each size with reboots at any time, and 20 recorded runs (`finds/growth-record.md`).

**What it lost.** A shard lost every write that only B and C had, if C started empty and B on an earlier copy after a reboot or on another machine, and:

- the copy was made after A last heard of B, as when A was cut off, paused or down; or
- A had restarted since, which clears what it knew of the logs, and the copy was from B's last run; or
- A had lost its vote. Then nobody was asked but the empty node, so a copy of any age from the pair's time passed.

The first and the last were tried on real nodes (`internal/cluster/cases/old_beside_lost.py`, and with `--pair`). Each lost 20 of 20 confirmed orders to hide. The accounts were served, status named no loss, and a consumer without a cursor went on, where `trust-disk` stops it.
Our wrong guess was that this was an acceptable price, being two bad disks of three. But only one of them is old, and the last release waited there. `TestAnOldDiskBesideALostOneWaits` holds that now.

## A hearing that a crash forgot

`TestAShardThatIsBeingRebuiltOutlivesASecondFault` failed in 62 of 544 runs on crowded cores. A blank replica that had heard both voters, but had no entry yet, was not restored at a start. It was added anew, which dropped its hearing from the seal, and it then waited for the dead voter.
My first guesses, a floor that a late answer had raised and a seal that named the wrong peer, were wrong. A dump of each replica's state at the failure showed it.

Two other tests failed there only because a greeting's timeout had passed: 85 of 109 runs, and 4 of 99. The tests of `cluster` now run in virtual time. Each needs a process, since Pebble pools channels.

## The model

`walkmodel_test.go` now has a spare node, moves, seals, machines that go back with their seals, copies that run beside their originals, and empty disks. After each walk the group must commit with all up, and after each of four stops.

6,000 walks of 500 steps for each of three and five voters kept every write, and committed with all up. So did as many with a lost disk beside an old one, where the group may wait. The four stops run after the first 100 walks of each size.
The first such run had 14 failures:

| Failures | Cause |
|---|---|
| 7 stops with three voters (two were read) | **A real fault, older than seals.** A voter that has left has the longest log, and refuses its vote. The one that stays does not know that the change is committed. Only a restart asked; now any replica without a leader in a joint change does. |
| 4 losses | A machine went back with its seal while another disk was lost. That is two bad disks of three, and the walks now leave it out. |
| 2 stops with five voters | Three of five were blank or unproven, since one had lost its seal to a higher pin. The walks now count such a node as bad. |
| 1 loss | The model did not raise a node's term at a snapshot, as the real code does. |

| Planted mistake | First walk that finds it |
|---|---|
| A blank disk's answer counts like any other | 2nd |
| A seal needs no voucher | 9th |
| A snapshot older than the commit index is taken | 34th |
| A start excuses silent voters, of five | 107th |
| Any one peer may vouch | 368th |
| An answer to an earlier run is taken | 1,184th |

The model lets a blank replica vote before it has a copy, which is the weaker rule. It has no mixed programs: before version 7 there are no seals, seats or marks, so the rule is the old one.
