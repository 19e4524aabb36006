# Scrubbing, and what to do about damage

The aim: damage is never served, is repaired, and does not disturb an app's counts. The last part decided the design.

## A resync is no repair

The obvious cure, fetching the repo again, gives apps the difference between our copy and the export. If our copy is wrong, so is
the difference: a record that we lost comes as a second create. So a repair goes *back* to the revision that the apps have seen. It undoes
the inbox's commits on a fresh export and accepts the result only if it gives the held root. Signatures play no part: any proven
op list is a true difference between two roots, so the search treats the inbox as a graph of roots and takes the nearest one that is complete.
That also covers a torn export, and forged frames cannot mislead it.

The same hazard was in three ordinary paths, which read a whole copy and trusted it: the resync's difference, the purge and the replay. They now
rebuild the root as they read (about 0.3 µs a record), and publish nothing if it differs.

The first version took replaced bodies only from our own copy. A test that changed a damaged record and changed it back stayed stuck, with the
body lying in the export. It now looks there too.

When the body is gone, or commits are missing, there are two bad choices: hold the repo, or let an app's count be wrong for good. We hold it and say why;
a resync is the operator's consent. The exception is a deleted account, where waiting can gain nothing. The price is that damage to a lax host's repo on a
single node nearly always needs the operator.

Review found that one damaged repo would have kept every new app and consumer "loading" for ever, and any owner can make their repo damaged (below). Such a repo
is now skipped, like a hidden one, and replayed after its repair.

## Whose fault is it?

Discarding a replica costs 90 GB of transfer, and a stranger must not be able to order one. An owner can: a root with one entry and the whole
old tree as its opaque left child passes inversion, and creates a path that we hold. Our records then never give the root. So a mismatch discards a replica
only if a peer is sound *at the same revision and copy*; comparing across revisions would let an owner flip between legal and illegal trees. A busy repo
gets four tries, and then is repaired from its host, which heals every replica through the log. A failed checksum needs no such care.

Checking each create against the packs would catch the trick at once, but costs a pack read (50 µs) on 96% of commits. The scrub finds it instead.

## verified_at without writes

Stamping each repo on each pass is 40M replicated writes a day, and would record only the leader's disk. Instead each node keeps one unreplicated row a
shard: when the last whole pass began, when this one did, and the last DID. A repo's time is derived from its place against that cursor. It is a lower
bound, and the same for all hosts.

The scrub first yielded in the middle of a repo. That keeps a snapshot open for as long as the strain lasts, and one cause of strain is a full disk that
the snapshot keeps full. It now yields only between steps of 200 ms.

## Two passes

One pass did both jobs, and at 70 billion records its roots take 3.2 days (0.85 to 1.3 µs a record, on a quarter of a core). A failing disk could go unread for that
long, and the apps' rows came only afterwards. The checksums now have a pass and a quarter core of their own. One shared quarter would not do, by arithmetic: a week has
151,000 such core-seconds, the roots need 77,000, and seven readings of 9 TB at 500 MB/s need 126,000.

Checking roots only weekly would have been a loss for small mirrors, where that pass takes minutes and also folds quiet repos. So its period follows its length.

Wrong guess: that reading a damaged block is enough, since Pebble reports corruption to a listener. In the test a flipped bit in a blob file gave the reader an error
and led to no repair, so the pass reports what it meets itself. A benchmark of the pass gave 2 to 4 ns a record, and was thrown away: everything came from the block cache,
where no checksum is computed. The pass has not been timed on a cold disk.

## Flipping bytes

One bit was flipped at each of 16 evenly spaced places in one node's only table, in a cluster of three. In 13 runs the node answered every read rightly and rebuilt
one shard. In 3 it refused to start: twice the block held a group's own start-up rows, and once it was among the table's last blocks. Starting hollow in the first case would be possible.

## Not done

Cutting a damaged table block out on a lone node. Pebble's `Excise` could remove a dead copy's range, but a block holds other repos' keys too.

## Blocks that no scan reads

A flipped bit in the last eighth of a small table was never reported, and the test left that place out. It lay in the table's index of blob files, which says which of their values the table
still needs. Pebble reads it only to rewrite a blob file, and tests its checksum then, so no read can be wrong. But that rewrite fails every minute from then on. A table's filter is of the same kind:
only lookups read it, and they fail.

Both are derived from the rows. So the pass now ends by checking them, and has a table with a damaged one compacted, which reads neither. Reporting it as other damage is reported lost: that rebuilds
each shard in the table from its peers, and does nothing for a lone node. With each byte of a table flipped in turn, every other place failed the scan. The test keeps every seventh.

## Comparing app rows within a week

By the scale model a pass over 27 billion records, or 100 billion rows, took three to ten weeks. A run of 4,096 rows looked up each repo's owner anew, copied and encoded every key,
and paid for a barrier, a call and a seek in each layer. Now 180 runs are read at once, with the shard's served repos in a bitmap, and only a key and a sum for each run go to the peer. A run that differs, mostly because a commit came between, is compared as before.

| One shard of 16M records in 36 layers, on a busy core | Before | Now |
|---|---|---|
| A counter | 560 ns | 180 ns |
| An index entry | 3,100 to 3,400 ns | 150 to 200 ns |

A real shard's 625,000 owners should add 80 ns a row. Both replicas read each row, and the pass rests three times as long, so it takes about two days at 27 billion records and under six at 70 (arithmetic).

Keeping the bitmap from one step to the next would save those 80 ns, but a stale one hides rows from the comparison. Longer runs under the old call were no cure either: its digest is of the encoded rows, and a node of the last release would be outvoted by any other.

## Comparing while commits come

A small mirror under traffic spent 170 of 743 µs a commit on the comparison. Some commit fell into nearly every run between the two replicas' readings, so nearly all went the slow way, with a lookup for each owner.

The digests now leave out the open layer, and the peer leaves out the layers that were published after the asker's reading. So commits no longer show, unless the peer has merged across that line within the 200 ms.
The open layer is at most an hour old, and its leader then writes it anew from memory, so no lasting row escapes.

In the same run the pass now mostly ends before the measured window: 516 µs a commit, and 0 to 31 for the scrub in six runs. This shortens a pass, and does not make its seconds cheaper, since it rests by time.
At 15,000 commits/s on 32 cores the scrub took under 1 µs before and after. **So the review's 6 to 18% was most likely one pass that fell into the window,** and no cost of a commit.

Not built: one replica asking both others, which would halve the readings. At full size that is a fifteenth of a core, by arithmetic.
