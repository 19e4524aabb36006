# Larkfeed's rows

## The problem

Larkfeed runs in every cluster figure, and its rows were expected to cost more than the mirror's own
packs. They do: with it a backfill takes over twice the CPU.

One node, `GOMAXPROCS=8`, 64 shards, `atsim serve --seed 77123 --repos 1500 --max-records 60000 --hosts 8`
(3.98M records). Three alternating runs on a shared machine with a load average near 100, so CPU is
the figure to trust and the rates only show the order.

| | CPU a record, µs | Records a second, thousands | Data directory at the end, MB |
|---|---|---|---|
| Mirror alone | 4.1, 4.0, 4.3 | 743, 520, 704 | 252, 251, 251 |
| Larkfeed, packed keys | 10.1, 8.6, 9.3 | 399, 396, 485 | 633, 546, 578 |
| Larkfeed, keys as text | 11.9, 11.8, 10.6 | 279, 206, 427 | 613, 674, 666 |

"Keys as text" was a throwaway edit: the whole URI or DID for a counter, and word, NUL and record key
for the index. Packing takes the app's share from about 7.3 µs to 5.2. The directory was measured
before compaction had settled, and the ranges overlap, so no saving of disk is claimed. We had expected
a clear one; probably Pebble's prefix compression already removes most of what packing does.

In a profile of the packed version, `Apply` itself was 10% of the CPU. Sorting and batching the rows
was 10%, inserting them into memtables 10%, and flushes and compactions, the packs' included, 21%. So
the number of rows matters more than any further tuning of the handler.

## What was chosen

- A counter's key is a tag, 15 bytes of DID and 8 of TID. Any other subject is hashed with SHA-256. A fuzz test shows that a packed key unpacks to exactly its subject, so counts stay exact.
- An index entry is 4 bytes of the word's hash and the TID, with no value. Search reads each candidate from the mirror anyway, for its text, and checks the words there. A collision costs a read, never a wrong result.
- Top posts and hashtags keep no ranking. Live likes, reposts and posts append their 24-byte key to the log, and the page tallies the last 10,000 or so. Backfill appends nothing. The price is that "top" means lately, not ever: an all-time ranking over counters split across shards would need a second pass over all of them.

## What was not built

One index row for each word and repo, with a list of posts, would merge the rows of a large snapshot.
Deleting one post must then find and rewrite those lists, which needs a private copy of each, and
results could no longer be paged newest first by one scan. It is the next thing to try if backfill with
Larkfeed has to be faster.

## Queries

On 6.07M records, one node, three requests each: the front page 2-3 ms, a count 2-4 ms, one word 4-9 ms,
two words 13-32 ms. Three common words that seldom meet took 380-400 ms, because search walks the rarest
word and reads posts until it has enough or has read 10,000. Intersecting the indexes first would cut that.

## Search for several words

It was the slowest read by far: every candidate of the rarest word was loaded, at the cost of a pack each, to look at its
text. Asking the index for the other words first (`Reader.Lookup`) took three common words from 122, 117 and 125 ms to 40, 39
and 39 ms, in alternating runs of `BenchmarkInterfaces`. The text is still checked, since words are only hashed.
