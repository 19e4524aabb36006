# Joining: an empty disk asks before it founds

## The problem

A first start and a start after a wiped disk look the same from inside: an empty directory and the same flags. If that
node creates a cluster, it answers every count with zero, and takes a second share of each host's rate limit.

## Options

| Option | Why not |
|---|---|
| A `--bootstrap` flag on the first start | It stays in the unit file, and the wipe comes a year later. |
| The first node in `--join` founds if it finds no member | Wipe that node during a power cut and it founds again. |
| A majority of the list founds | Two wiped disks out of three outvote the only copy of the data. |
| **Every listed node must answer that it is empty** | Chosen. The cost is that a new cluster waits for its slowest machine. |

These were weighed by their failure cases, and only the last was built.

## The mistakes that were left, and what closes each

- **Overlapping lists.** With A: A,B and C: B,C, both A and C can see a unanimous empty list. So the lists must be equal.
- **A node that turns member between two answers.** The founder (the lowest id) collects the answers twice. Emptiness never
  comes back under one id, so two equal rounds are a true snapshot. The second round goes to the advertised addresses, which also
  catches a wrong `--advertise` before it is written down.
- **A founder that still lists only itself** after the cluster has grown. Members keep calling every address in the layout, with
  the id that they expect there. An empty node takes that as an invitation, so it listens for 750 ms before founding. If it
  was cut off and founded anyway, the first such call stops it.
- **That rule turned on the wrong party.** Restore a backup on one node at an old address, let a survivor of the old cluster boot, and
  the survivor would stop the restored node with advice to empty its directory. We found this by reading, while writing the
  salvage procedure. A restored cluster now remembers where it came from. For the same reason a cluster of several nodes only reports such calls.
- **A disk that returns after its successor.** Wipe a node, let it rejoin, then put the first disk back. Tombstoning replaced ids
  would leave that node refusing to start. Only an operator's `remove` leaves a tombstone; any other forgotten id joins again, and
  its replicas go through the usual old-disk check.
- **A cloned directory.** Each process has a random boot id, so a clone sees its own node id with another boot id, and exits. A node's new address is
  believed only once it has passed that check, or the clone's first greeting would redirect the original's traffic.

Still open: a wiped node started with no peer flags at all. A clone started while its original is out of reach is in [clones.md](clones.md).

## Time to form

Three nodes and 64 shards first took 1.3 to 3.3 s to balance. The guess was that nodes did not yet count each other as live, and so all
campaigned first. Fixing that changed nothing: 10 of 12 runs still took over 2 s. The cause was that the intended leader's
first request reached voters that were still in their old-disk check, and the second in line then campaigned before it tried again. With
a head start for the intended leader, 12 of 12 runs took 1.24 to 1.37 s, of which 0.75 s is the listening above (shared machine).

## Restore

A restore could load every shard on one node and grow from there, which needs no new path but needs one disk as large as the
whole mirror. Instead the empty nodes found a cluster that is marked as restoring and has only its meta group. The node with the file sends each shard
to its first replica, and ordinary repair copies it to the others. The mark is lifted after the final checksum, so a cut or
damaged file is never served. One node is the same path.
