# Backups in a bucket

**Problem.** A backup was one stream through one command: 12 hours for 8.5 TB, begun again from nothing if the command died. A backup of changes first read its whole chain from a local disk.
Nothing kept a schedule, and a restore undid every erasure that the operator had not exported by hand.

## The layout

| Question | Options | Choice |
|---|---|---|
| How a shard of 133 GB is stored | A multipart upload; plain objects of 8 MB | Plain objects. A multipart upload has 10,000 parts, so its buffers grow with the shard. An abandoned one is in no listing, and would keep an erased person unseen. A whole backup is a million requests, about $5 at Amazon. |
| How a backup names its base | By the base's manifest; by listing every part that it needs | The list. Any manifest can then be deleted, retention is a mark and sweep, and one shard can begin a new chain while the others go on. That made a lost object, `trust-disk` and a salvage all the same case. |
| Who compares the small rows | The command; the shard's node | The node. They are a stream of their own, so it reads no record of the base, and still checks a whole checksum. |
| The library | minio-go; the AWS SDK | The SDK, since "the usual credentials" are by definition what it finds. |

## Who keeps the schedule

| Option | |
|---|---|
| A record in the membership group | A restored cluster has a new membership, and so no schedule until someone orders one. Its erasures would miss the folder, and the next restore would undo them. |
| A row in the first shard | Every erasure would need that shard, even on a mirror without backups. |
| **Each node's settings, kept by the first shard's leader** (kept) | What is due, and how far a backup has come, is read from the bucket. Nothing is agreed. Nodes that differ raise an alert. |

The price is that a copy for tests, started with the same settings, wants the folder too. At first the later restore always won, since letting a living predecessor win
would let an old cluster that comes back stop the real one. But that question can be asked just once, when the restored cluster first looks.

| Rule | |
|---|---|
| The later restore wins | A rehearsal stops the real backups, and its trial erasures reach the next real restore. |
| A flag on `restore` | It is forgotten in a disaster, or copied into the rehearsal's script. |
| A lease by dates | A copy that runs for weeks takes over at the original's first long stop, or when the store returns from an outage. A clock that is ahead does it at once. |
| **The first heartbeat found must stay for 40 s** (kept) | No two clusters' clocks are compared. One more heartbeat makes a copy for good. |

The heartbeat is apart from the list's date, which stops while any shard is down: just when someone would restore a copy to look at. A true restore serves at once,
but for those 40 s its orders answer `NotBackedUp`. Waiting inside `restore` would have hidden that, and made the outage longer.
Against SeaweedFS, whose first writes stalled for 12 s, a copy found no heartbeat yet and took the folder. So a claim counts as the first.

A shard takes 20 minutes at full size, and a lead can move more often. So an upload outlives its caller by 20 s, and a finished one is found again in the bucket.

## The exclusions

One object for the whole list would need every shard for each order. A log of orders would need an order among nodes. So each shard's leader uploads its own list, which is derived from its rows, and can always be made again.
It is never written over: a request that timed out can still arrive, after a newer one.

We first took the shard's rows for the truth. An independent test started a node on an old disk, which replaced the folder's list with its older one within 5 s, and so deleted the only record of an erasure.
A lost order and a lifted one look alike. So each list now has a random mark, which goes through the shard's log. A shard that lacks the mark of the folder's list carries that list out before it writes its own.
The same test restored twice into a second folder, which knew the backup's cluster only as a predecessor. Folders now go by the mirror's origin, which restores inherit.

An order waits for the upload, and fails after 5 s although it is in force. Success would promise what a restore could undo. Waiting before the commit would let a dead store block an erasure.

A lift that was given before a shard had read the folder was confirmed, and then undone: to the shard it looked like one more lost order. `track` did not even try to read it first.
We could keep a row for each lift, and leave those out when orders are repeated. But an old disk has old lifts too, which would cancel a later erasure, and only dates could order the two.
So a lift is refused until the shard's leader has read the folder once in its lead. The price is that `track` fails while the store is down and the lead is new, also for an account that was never excluded: an old disk cannot know that.

A restore cannot know whether the mirror went on with another folder. So the mirror dates the list every minute, and a list that is over an hour old needs the operator's word.

Whether a person has left the backups is not judged by dates. Each part has its shard's count of erasures, and each erased account its number.
A lone node on an old disk uses numbers again without knowing it, and reported an account gone that the backups held. So each part now has a mark too, and its count is believed only by a shard
that has the mark. We had also let the oldest part decide, but the lost history may have taken an erasure back. Every part's description is read now.

## Speed

Six nodes of four cores held 8,000 repos on one 32-core machine, and the two builds alternated on the same repos. The target was three times as fast, and both halves miss it.

| | 137e834, with a file | b31db43a, with SeaweedFS | Of the medians |
|---|---|---|---|
| The backup's size | 2.6 GB | 2.3 GB | |
| A whole backup | 10.8, 12.0 and 10.4 s | 4.0, 3.8 and 3.7 s | 2.8 times, or 2.5 for each byte |
| A restore, from the nodes' start | 16.2, 15.7 and 15.7 s | 8.4, 7.3 and 7.4 s | 2.1 times, or 1.9 for each byte |

SeaweedFS used 23 to 26 CPU-seconds in each backup, which is about 6.3 of its 8 cores, so it may be the limit there. Its own ceiling and the disk's were not measured.
A shard had only 37 MB, so founding the cluster and adding 128 replicas probably weigh on the restore; that was not profiled. Loading side by side, and loading as tables, were not timed apart.

## Left

- A salvage passes through the command, one shard after another.
- A sweep reads every manifest. With hourly backups for 14 days that is about 450 MB an hour, by arithmetic.
- A bit that flips in a stored record is found only by `restore --check` or by a restore.
