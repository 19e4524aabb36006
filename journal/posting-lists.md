# Posting lists, and what the index's rows cost

**Problem.** A node keeps its apps' counters and entries twice: in the shards' layers, and in [its index](node-index.md). With Larkfeed that was 53 and 51 B a record, beside 84 of packs.
A prototype with posts numbered by time had kept the words in 5.7 B.

## Where the bytes are

The [scale model](scale-model.md) at 6M records, merged into one run and one layer. Sizes are of its real rows, and repeat to a percent.

| Rows | For a record | B each, in the index | B a record | In a shard's layer |
|---|---|---|---|---|
| Words | 2.7 | 9.5 | 25.9 | 22.6 |
| Lists of reactions | 0.88 | 18.7 | 16.4 | 15.2 |
| Counters | 0.88 | 10.0 | 8.9 | 8.7 |
| Private keys | | | | 6.8 |

Nearly all of that is random: hashes, the low bits of TIDs, and repos. Only words repeat anything. A post's TID and repo stand once for each of its 23 words.

## The encodings

Each was played on those rows, in blocks of 128, counting bits. The one that was built takes 2% more than its count, for its blocks' heads.

| B a row, in the index | Word | Reaction | Counter | B a record |
|---|---|---|---|---|
| Bytes: a head, the rest of the name, varints (before) | 9.5 | 18.7 | 10.0 | 51.2 |
| Shared bits, with every number at its block's least width (kept) | 8.2 | 17.5 | 9.2 | 45.8 |
| The same with a code of varying length for the shared bits | 8.2 | 17.3 | 9.0 | 45.4 |
| Differences of the last eight bytes, without escapes | 7.8 | 17.0 | 8.7 | 44.0 |
| Posts numbered in order of time, with a table of them | 1.5 | | | 28 |

The third needs two more kinds of row before it is safe for other apps' keys, such as URLs. Those cost most of its gain. The kept one has a single kind, for any keys, and a short value costs a bit where it cost a byte.
It is decoded as fast as the old one, at 19 ns a row, and encoded in 45 ns against 33 (a busy core, the best of twelve). Its first encoder took 63: it kept rows and not columns, and wrote bits through a closure.

In a shard's merged layers it saves only 4%, since their rows had no shard, and small repo numbers. Bundles, and the stages that are made of them, keep the old blocks.

## Posts are numbered in stages

A stage has one repo and at most 8 MB, so a table of its posts is small. The store does not know what a post is. It takes the last eight bytes of a name for a *tail*, and expects one that a draft has written twice in a row.
A block that begins with such an entry has numbers in place of its tails. The table ends the stage's summary, which was already checksummed, cached and deleted with the stage.

| One node, 7.5M records, Larkfeed 5 | Old blocks | Packed and numbered |
|---|---|---|
| Stages, B a record | 63.4 | 45.6 |

Those bytes are also sent to each replica. A stage is now smaller than its share of a merged layer, so spare merges leave it alone while the index has it.

| When | Then |
|---|---|
| An upgrade | Stages are packed from the shard's version 7, and `VersionIn` knows them. Merged layers are from the cluster's. All kinds of block are read at all times, and can be mixed in a page. |
| A purge, an erasure, the 30 days | The merge that drops a stage's rows deletes its summary. |
| A backup | It leaves out a purged repo's rows, and so cuts the table from the summary and lists the new checksum. Our first sketch copied summaries whole, as before, and would have kept the keys of an erased account's posts. |
| Damage | A stage whose summary is damaged now fails a taking too, as one with a damaged page does. |
| Hiding, a recovery, a partial load | Nothing: the rows are the same. |
| A small disk | A stage's size in the list includes what its numbers save, so merges and the index still know what room they need. |

## Why they are not numbered anywhere else

Numbers would save 17 B a record in the index and 18 in the layers, and so bring a node near the bytes of 886c3343. We wanted them, and went through five layouts. All figures here are arithmetic, for 27 billion records.

| Layout | Why not |
|---|---|
| A table of posts for each run, and lists by word | An entry no longer has its key or its repo. `Count` needs the repo of each, to leave out hidden ones, and the table is 20 to 35 GB. A word with 200,000 posts would cost 200,000 scattered reads, where it costs 2 MB in a row. A merge needs a map from old numbers to new of some gigabytes. |
| Segments by time, each with its own table | Merges are bounded, but the scattered reads stay. A rare word visits all 257 segments, where it reads one page. A prefix that is shorter than a word must merge them all. |
| Numbers only for words in over one post in 256 | Rare words stay as they are, and a common one reads up to 1.8 KB of table for an entry. It saves about 12 B in the model, and less with many languages. But a key can then be in two places, and its deletion in the other. |
| A table for each of a shard's layers | Nothing reads those by word, as a rule. But the weekly rewrite and the comparison of replicas read all of a shard's layers at once, with 300 to 550 MB of tables. Reads without the index would read a table's page for each entry. A bound on the table gives the saving only to small mirrors. |
| A shard's entries in order of repo, never merged | The best on paper: about 28 B, written once. But a shard could not be read until the index had it, so a damaged index would stop a lone node's reads for hours. |

So in runs and merged layers entries stay whole, and **the goal of no more bytes than 886c3343 is missed.**

## Walking

A cursor that is asked to skip now searches its decoded rows, and passes over fetched blocks by their first keys, which a packed block has whole. Before, it stepped through the rows and then read the page again.

| Counting a word's posts that also have "the", of 292,000; one run, the best of eight on a busy core | 57 | 983 | 8,905 | 13,101 |
|---|---|---|---|---|
| Before, ms | 2.3 | 14.7 | 26.4 | 25.2 |
| Now | 1.7 | 8.4 | 18.9 | 22.2 |

Counting "the" alone took 100 ns an entry, with its owners. That is far from a list of numbers, which takes about one. Decoding is two fifths of a walk, and comparing keys a third.
