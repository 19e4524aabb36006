# Larkfeed's search: syntax, counts and rankings

## The problem

Search took words and hashtags, and gave the newest posts. People also type phrases, `-word`, `from:`, `lang:`, `since:` and `until:`, and want the top posts and the number of hits.
The engine can now count and rank lists of index entries. But [Larkfeed's rows](larkfeed-rows.md) are most of a node's bytes, which were over their limit. So the question for each operator was whether it earns rows.

## What each kind of row costs

`BenchmarkRows` with 2M records and one seed, in bytes a record. Each line is a throwaway edit, against the second. These are from before runs were packed, when the app kept 117 where it now keeps 104.

| Word entries | Kept | Logged | |
|---|---|---|---|
| Hashes of 4 bytes, as released | −0.7 | −1.6 | |
| Hashes of 6 | 118.1 | 63.6 | Chosen |
| Hashes of 8 | +0.6 | +1.6 | |
| And one for the language | +2.2 | +0.9 | Chosen |
| And one for the author | +1.8 | +0.9 | |
| With the words' positions | +11.3 | +5.6 | |

All that was chosen, hashtags and days included, took version 4's 103.6 kept and 62.0 logged to **106.5 and 65.7**, and a record's CPU from 6.3 to 6.5 µs, in one run each.
That model has mostly large repos. Days cost more where repos are small: 1,000 repos of at most 3,000 records had about one day for three records.

- **Longer hashes.** A collision used to cost a read. A count reads no posts, and `-word` would drop true hits. Among a billion words, one in five shares 32 bits with another, and one in 140,000 shares 47.
- **No positions.** They would count any phrase in milliseconds, for a tenth more bytes on every node, whether or not anybody searches for one. The first guess was 3 bytes a record.
- **No list of an author's posts.** They already lie side by side in the mirror, so `from:` lists them and reads their texts.
- **Dates are bounds on the key,** which ends in the post's TID.

## How answers stay exact

`query.matches` alone says what a query means. The index only proposes posts, and each that is shown has passed it. A fuzz test holds the lists against it.

| Query | Count | Top |
|---|---|---|
| Words, hashtags, languages, dates, and exclusions of those | One `Count` of all buckets | `Best` |
| With a phrase, a long unspaced word or `-from:` | Reads the newest 10,000 candidates | Reads `Best`'s 1,000 in order. Those that match are the true best. If they are too few, the matches among the newest 10,000 join them. |
| With `from:` | Lists the newest 10,000 posts | Sums the likes of those that match |

Each says `cutShort` and `reached` if it stopped. On the real network a common phrase will presumably always stop, near the present. That is the price of having no positions, and the first thing to reconsider if bytes become cheap.

Posts dated in the future come last in counts and rankings too, so that they cannot use up a bound. Counts include labelled posts, since labels are not in the index.

## Figures

`BenchmarkInterfaces`, through HTTP, in milliseconds: one node with about 5M records in 64 shards, on four cores of a busy machine, the mean of 20 requests. A common word is among the 50 commonest, and for the top and the hits among the five.

| | Latest | Top | Hits, with the chart |
|---|---|---|---|
| A common word | 4.9 | 216 | 38 |
| A rare word | | 9.3 | 4.3 |
| Three common words | 5.7 | | |
| A word without another | 1.9 | | 53 |
| A phrase of two common words | 27 | 186 | 223, at the bound |
| `from:` a repo of 1M records | 4.4 | | 67, at the bound |
| `from:` a repo of 45 | | | 0.5 |

Daily actives take 0.4 ms for 30 days, and 3.3 for 1,500.

## Daily active accounts

A day's figure is a counter. A repo has a private key with its number of records of that day, and moves the counter when that leaves 0 or reaches it. So a delete, a hiding or a rebuild gives what DuckDB gets from an export.

**That read and write are 4.3% of a live commit's CPU,** in a profile of one node at 3,000 commits/s. Two alternating pairs of `cost.sh` gave 243 and 266 µs for version 4, and 277 and 278 for version 5, on shared cores.
We found no exact way around it:

- An index entry for each repo and day, counted with `Count`, needs the same number to know when a delete is the last. And a month of the real network is over the count's bound.
- If deletes never undid a day, only a repo's first commit of the day would write. But the figures would then change with each rebuild.
- Keeping only recent days saves rows in a load, and nothing for a commit.

To pay some of it back in a load, words in ASCII now skip Unicode's tables (2.7 to 0.6 µs for a post of 18 words), and likes are dealt into piles before they are sorted (1.2 to 0.27 ms for 5,000).

## Reading what people type

Any double quote closes any other, since phones, German and Japanese pair them differently. One that is never closed is punctuation, and so is one inside a word, as in `5"` or Hebrew's abbreviations.
`don't` is still two words, as it was, but `-don't` excludes them only side by side. An operator without a value is a word, so "a letter from: home" works. A bad date or language is refused, since ignoring it would give an answer to another question.

## Upgrades, and the rest

Version 5 is built after the raise to cluster version 7, while version 4 answers. Its hashes cannot be trusted, so there every query is answered by reading posts. Cursors of version 4 are moved to the new lists.

Three nodes of 886c3343 were upgraded one by one, with each search paging across all of them. **The first run had 44 refusals among 284 searches,** in the second in which one node read version 5 and its neighbour did not yet.
A node now waits for its own turn when it meets such a cursor. Two more runs had 572 searches, all with the answers from before. That trial was a script, and no test repeats that second.

The new rows are ordinary ones of an `ActiveOnly` app, so hiding, erasure, backups, recoveries and partial loads treat them as they do the others. `interop/answers` compares all new answers with DuckDB's through faults, hiding, erasure and a restore.
