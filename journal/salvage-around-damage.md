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

**Left.** A salvage needs a running node. One that reads a stopped node's directory would cover those four draws. A lost state also loses the repo's revision, so its host can serve an older one.
