# A salvage of a shard with damage outside its records

**Problem.** With a majority's disks gone, `backup --salvage` is the only way out. One bad block of states, logs or app rows ended it:
[17 of 25 flips in a table](bugs/salvage-meets-damage.md) did. Records could be marked as missing, and nothing else could.

| Option | |
|---|---|
| Copy what is readable | Indexes, counts and counters would disagree with the states: wrong answers for good. Not built. |
| Leave the whole shard out | Simple, but 8 KB would cost 625,000 repos at full size, among them those of dead hosts, and all exclusions. Not built. |
| **Write a sound shard that knows less** (kept) | A bad block of states cost 18 repos. Indexes and counts are derived again by the code that always derives them. |

The apps' rows and the change log are each kept whole or not at all. A lost state takes both: a counter still holds that repo's share, and its log entries could no longer be found to be erased.
An order about an account is in its state and in the list, and hidden hosts are in every shard. So one block rarely loses an order. If it may have, the file says so, and `restore` insists on a list.

**Finding the end of the damage.** Pebble's iterator stops at a bad block and cannot say where it ends. The scan doubles a jump in key space until a read succeeds, and walks back.
Jumping a byte of the key at a time came first, and was dropped: it can overshoot 32 times over. Doubling still took two bad blocks for one when only a block or two lay between them. The range that is reported is the one left out.

**Wrong steps.**

- Tag 0 was copied with the rest. It holds the replica's own rows, and every restore refused the file.
- A shard that had lost its consumers' rows would have let a resumed consumer begin anew, on top of what it held. It now takes another shard's consumers, with no acks, so they have lapsed.
- Single rows were read by `Get`. One flip in a table's Bloom filter fails every such read, so the header counted as lost, and the whole shard with it. A seek needs no filter.

**On the real programs.** Three nodes held 1,500 repos, 30 of them hidden. Two were killed, the third was stopped, and eight random bits of its tables were flipped. In 8 of 12 draws it started, and each of those
salvages gave a mirror with the old counts within 4 s of its start, and with all 30 still hidden. In one the node refused to start, and in three it had not started after 20 s.
A goroutine dump of a like draw showed Pebble searching a damaged filter of 156 KB for the flipped bit, which it does at each read.

## Without a running node

Those four draws lost a disk that was nearly all sound. And with three of nine nodes gone, a salvage refused to save 56 shards because 8 had no copy.

| Option | |
|---|---|
| Make a node start whatever is damaged | Each check at the start guards a vote or an answer, and would need a second mode. Not built. |
| Open the store read-only | It has no log of its own, so after a crash it lacks everything since its last flush. Not built. |
| Copy or link the directory, and open the copy | The disk may be full or failing, and the Raft log writes over its old files. Not built. |
| **Open it under a layer that keeps all writes in memory** (kept) | The log is applied as usual, and no file changes. No filter, file of options or identity is read. |

With 1,500 repos in 16 shards and eight random bits of the tables flipped, 24 of 24 draws were saved, each in 0.1 to 1.2 s. Twelve were restored and started, and all reached the true revisions and counts.

**A replica that has lost its own row** is the hard case. That row says which entry the data is at, so no entry can be applied: a counter would take it twice. It also says that the rows are not
just the start of a snapshot. A snapshot comes in key order, so the summary of the last layer proves that the rest is there. Without that proof the apps' rows are given up, and the states are counted against the header.

**Disks on several machines** give a file each. Every file has all shards, with an empty one where it found none, so each can be restored alone. `restore --with` picks for each shard the file
with the highest Raft index. An ordinary backup has that index too, so "from a survivor, else from the backup, else from the hosts" needed no rule of its own.

**The manifest.** It cannot be rebuilt from the tables: it alone orders the ingested ones, bounds those that have been cut, and names their blob files. Searching for the flipped bit by the record's
checksum would not help with a lost sector. So the store writes each manifest twice, and a salvage reads the copy if the first is damaged. The copy is never synced, and costs one more write for each edit.
It is used only if `data/synced` shows that it is whole, which it may not be after a power loss. A node's start does not read it, and still refuses the store.

**Left.** A table whose index is lost takes its whole range of keys with it, since any of them may have a newer value there.
A lost state also loses the repo's revision, so its host can serve an older one. ([Later](bugs/what-a-salvage-lost.md), the change log came to supply it, and the manifest's copy to be synced.)
