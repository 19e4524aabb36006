# Counting and ranking a range

**Problem.** An app could list by key and sum by key, and nothing else. On 4M records the most liked of 200,000 search hits took 6.2 s and 243 calls, their count 4.0 s, and a month's active accounts 1.3 s.
Ranking only the newest 1,000 hits found 3 of the true best 25.

**The floor.** A count must decode each entry once, at about 15 ns, and ask once whether each author is shown. A ranking must also name each hit's counter, which for Larkfeed is a SHA-256, and find its shares.
Those names are random, so 200,000 of them touch every block of the 2.5M shares in that data.

## Count

One walk through the node's index serves `Scan`, `Count` and `Best` (`layers/match.go`). A repo lives in one shard, so the groups' distinct repos add up.

- **Owners are looked up in sorted batches,** with one iterator a shard, and remembered in three bits each. That is 15 MB for 40M repos. A map would take 400 MB for one month's accounts.
- **All ranges of a call share one moment and those bits.** So a chart shows no half of a commit, and costs little more than its total.
- **A count that stops is exact up to a cursor.** Groups of shards stop in different places, so those that went further count again up to the earliest. We thought of giving each group's own place, but no app could say what such a number is a count of.
- **Rows bound the CPU, and time bounds the disk.** A leap between lists costs 30 ns or a page read, so no number of rows fits both.

## Best

An entry lies in its author's shard, and its counter's shares in the likers' shards, which may be on other nodes.

| Design | Verdict |
|---|---|
| Each shard's best, and then their sums | Wrong: a total of 30 is shares of 0 and 1 ([rankings.md](rankings.md)). |
| A rule in the request for making a counter's key from an entry | Apps hash their keys, and the hash has the DID in it. |
| The counter's key as the entry's value | 11 more bytes for each word of each post. |
| A function that all nodes have under a name | It must be versioned with the app, and the names must still go to every node. |
| **The caller gathers the hits, runs the app's function, and sends the sorted names to each group** | Chosen. It is one path for three nodes and for thirty. |
| Walk the counters from the highest down, until enough are hits | A hashed name does not lead back to its entry, and no order by value exists. |

**Two reads would show half of a commit:** an entry from before it, with a counter from after. So the node that found a group's hits keeps their moment under a *lease*, until the sums are done or 5 s pass unused.
If that node is lost the ranking begins again, four times at most. To check the hits a second time and retry would never end for a common word.

The first 1,024 hits are scored by themselves, and their time says how many more fit in 3 s. On a cold index each name is a page read, so a fixed number would be either useless or too slow.

## Phrases

`Range.Phrases`, with positions in the entries' values, counted a phrase as fast as its words. [The patch](count-and-rank-phrases.patch) applies to 2a92f907; it compiled, and was never tested.
Positions cost Larkfeed 11.3 B a record, a tenth of its rows. So Larkfeed checks the texts of its candidates instead, in the order of their rank, and says when it has stopped.

## What happens to it

Nothing is stored, so a backup and a recovery have nothing to do.

| When | Then |
|---|---|
| Hiding | Owners are read in the entries' own moment. Counters follow as they do for `Sum`. |
| An erasure | It waits for the index's old files, which a lease holds for seconds at most. |
| A partial load | Each shard tells its gaps from that moment, as for a scan. |
| No index yet | The same walks read the shards' layers, in groups of up to 512. |
| An upgrade | An older node would ignore `Without`, and answer wrongly. So all three are refused below version 7, even where this node has every shard: a replica that lags passes its reads on. |
| Overload | A walk takes steps of a millisecond, and gives up its turn after 20 ms if others wait and the clients' memory has room for it. Without that room it stops, and its waits count towards its 3 s. At first it kept the turn: under 100 clients with 7,680 lists each, 59 of 78 admitted counts ran out of time, and a sum waited 8.5 s. Now none does, the slowest takes 3.6 s, and a sum waits 0.8 s or is refused. |

## Figures

Three nodes with 64 shards shared three cores of a busy machine, with 10,000 repos, 4,141,123 records and no commits. Each is the median of one client's requests, in ms: 5 for 886c3343, 11 for PostgreSQL, and three rounds of 21 for the new reads.
The programs ran one after another, and the machine's speed moved by a third between rounds. The counts and the leading posts were the same in all.

| | 886c3343, by pages | Now | PostgreSQL 15 |
|---|---|---|---|
| The best 25 of 200,132 hits | 4,510 | 151 to 211 | 72 |
| Their count | 2,686 | 33 to 44 | 70 |
| A month's active accounts, of 70,698 entries | 1,069 | 16 to 19 | Not run |
| The count of three common words, 34,169 | Not run | 80 to 90 | 47 |

PostgreSQL had a GIN index, no replicas, and each post's likes in its row. The new app has the likes' counters beside its words, since `Best` reads one app.
With six languages, and every like for a post that exists, the same word had 122,578 hits. Ranking took 152 ms and counting 27, against 81 and 67.

**A second measurement missed the twentieth for ranking.** On three cores of a nearly idle machine, one run each, 886c3343 took 3,915, 2,245 and 1,500 ms, and the new reads 215, 48 and 19. That is 18, 46 and 78 times.
To repeat it, add [these routes](count-and-rank-trial.go.txt) to the review's apps, and have their `search` app count likes as `view` does: without that every score is zero, and a ranking takes half the time.
The network is `atsim serve` with `repos = { count = 10000, max_records = 2000 }`, seed 1 and 20 hosts. The nodes are restarted after the load, and the word is "the".

On one node, commits had a p99 lag of 21 to 25 ms while counts or rankings were asked for at two to seven times the rate that it could answer, and 37 ms with no reads.

What each change gained, on four cores of a busy machine, for the 200,000 hits:

| Change | Before | After |
|---|---|---|
| Best: one pass over each run in step with the sorted names, where each name had a seek | 870 ms of CPU, 520 ms | 345 ms of CPU, 175 ms |
| Best, on three cores: pass over a packed row by its count of shared bits, without making its key. And begin with room for 8 MB of hits while memory is ample. | 249 ms | 149 to 211 ms |
| Best: ask a run's filter only before a new page, and not a new block. Rejected. | 204 ms | 225 ms |
| Count: step to a near owner, do not seek; the index's packed blocks came at the same time | 58 ms | 40 ms |
| Count: look owners up by their number, and not each 8,192 entries. Every batch had cost a seek in each shard. | 71 ms, just after a restart | 42 ms |
| Three common words: a few steps before each leap | 113 ms | 98 to 125 ms, within the noise, though it spares an allocation a step |

We guessed that hashing the URIs would dominate a ranking. It is a seventh of the CPU. Summing is nearly half, and the walk a sixth.

## Summing by endings

The twentieth was missed, and in `serve/deep` a ranking took over a second. Just after a load the index has 16 to 28 runs, and a profile gave their filters as much time as their rows:
a run's filter was asked about each name that lay beyond the block in hand, and few hits have a like in any one run.

All figures here are from a very busy machine, whose speed moved by half within minutes.

| Change | Before | After |
|---|---|---|
| Ask a filter only while a page has under 32 names. Do not step through the names for each run: test the last four bytes of each row's name in a table of bits, and seek only those that pass. The 200,000 hits, in 16 runs | 434 ms of CPU, 298 ms | 308 ms of CPU, 213 ms |
| Write the sorted names out of order, rather than read them so | 27 ms of CPU to sort | 14 to 17 ms |
| A row with `next` and the table, or with a loop that keeps its place in registers | 20 ns | 14.5 ns |
| That loop with no branch on a row's contents. Rejected: we guessed at mispredictions and stalled loads, but it was bound by its instructions. | 14.5 ns | 16.9 ns |

Three rounds in turn, on three cores, soon after the load and a restart, with 26 to 28 runs. 886c3343's time is the better of two, and the new one the median of 11. The answers agreed.

| ms | 886c3343 | Before these changes | 886c3343 again | After |
|---|---|---|---|---|
| The best 25 | 4,846, 4,692, 3,599 | 393, 442, 334: **11 to 12 times** | 5,515, 5,323, 5,443 | 231, 230, 234: **23 to 24 times** |
| Their count | 3,583, 2,485, 2,433 | 51, 44, 56 | 3,741, 4,096, 2,843 | 67, 61, 62 |
| A month's active accounts | 1,669, 1,217, 1,476 | 34, 21, 21 | 1,589, 1,985, 1,139 | 30, 31, 22 |

Two more tries ended at 886c3343's first ranking, which got a 503. PostgreSQL's time is not met.

Then on one Larkfeed node with 9.2M records and 1,000 commits a second, one client:

| Change | Before | After |
|---|---|---|
| A chart's ranges go on from one another, so they take one walk, and their owners one batch. Each of up to 62 had read a page of each run, and sought in each shard. A rare word's count, median | 18 ms | 11 ms |
| Few names are looked up in an open layer by their hashes. A cursor had fetched a dozen rows for each name in each shard, which was 60% of a rare word's ranking. Median | 29 ms | 14 ms |
| Read up to 128 KB at a time while the filter saves no page, and sum even few names in eight parts, so that their waits overlap. With the changes above, 486,000 hits and the index dropped from the page cache | 15,800 reads, 1.3 to 1.5 s | 4,800 to 6,600 reads, 1.0 to 1.5 s |
| The same for 37,000 hits | 3,500 reads, 530 to 550 ms | 2,400 reads, 350 to 470 ms |
| Leave a block after its last name, if it has two at most | Not measured alone | |

A plain search's profile there had no part that was new: a third starts the 64 open layers' cursors, and a third reads 25 records. For its first three seconds of answers, a node also reads each shard's reviews for each one.

## What is left

- **PostgreSQL ranks faster,** with each post's likes stored in its row. We join for each request. The largest total of each page, kept in the runs' trees, would let a ranking pass over nearly all pages once it has 25 leaders. Across nodes that needs a round to agree on the threshold.
- A large ranking is summed in two to four batches, since each one's time sizes the next, and each reads most of the counters' pages again.
- It also intersects common words faster. Each of our steps compares whole keys, in a heap of runs for each list.
- A walk uses one core. The runs' labels could divide a range among several.
- At full size nearly every hit has an owner of its own, at a few µs each, and more when cold. A bitmap of each shard's shown repos would end that, but must follow every write of an owner.
- A ranking of a common word on the whole network stops at its newest 500,000 posts. A count of 30 days of active accounts stops too, unless the app lists them by month.
