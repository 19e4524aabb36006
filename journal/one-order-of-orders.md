# One order of orders and liftings

## The problem

Fifteen finds of independent, model-run tests had one cause. A list of exclusions said who was out, but not since when, and a lifting left no trace.
Four guards had been added over time: a digest in the first shard, a mark in the bucket's lists, numbered uploads, and a ban on liftings until the bucket had been read. Each failed when a shard went back in time.

## The rule

Each question has one last order: is this account erased, is it tracked, is it hidden, is this host hidden, was this list taken. An order's place is above the one that it replaces, and at least the date.
Copies are merged by taking the higher place, and an exclusion wins a tie. A leader reads the bucket before its first order, so with a bucket no confirmed order depends on a clock. Without one, the date decides between two orders only if the shard had lost the first when it took the second.

## Options

These were argued, and only the last was built. None was timed.

| Option | Why not |
|---|---|
| Raft's term and index | A restore begins anew, and an old disk uses them twice. |
| The date alone | A clock that was a year ahead would make an order impossible to lift. |
| The restore's number, then a counter | Old disks have no number, and a trial copy would outrank the original for good. |
| One value for tracked, untracked and erased | An app's routine `track` would undo an erasure that the shard had lost. |
| A counter that keeps up with the date | Chosen. It is also a time that people can read and write in a list. |

## Choices that follow

- **A repeat gets a new place.** The shard may have lost the opposite order.
- **The bucket gets only the new orders.** A mirror of a million chosen repos has a million orders, too many to upload for each `track`. The schedule joins a shard's objects once there are over 32.
- **An import lifts nothing,** as the guide has always said. Another mirror's later `unerase` must not undo this one's erasure. Only a restore and a recovery take liftings from a list.
- **An export writes liftings as comments,** so earlier releases, and scripts that skip comments, read it rightly.
- **A line without a place gets the lowest that will do,** so it also yields to a lifting that turns up later.
- **A backup from before the raise is restored at version 6** if its orders have places. At version 5 its liftings would be lost.

## Cost

One row for each account and question, for good. With a bucket, an order costs one upload and two listings, and a mirror of chosen repos gives `NotBackedUp` for `track` while the store is down.
If the store hangs, the orders of a leader that has yet to read it take effect 5 s late. A restore from a file can judge a list without places only after it has loaded the shards.

## Left

Liftings from before the raise left no trace, so a list can still undo them if it is imported, or if a node that never had the former list is the first to start with a changed one. Up to version 5 all the old guards stay, with their bugs.
