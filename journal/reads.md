# The slowest reads

`BenchmarkInterfaces` times each read on one node. Three stood out. Old and new below alternated three times on 8 cores, each run on a seed of its own.

| | Old | New |
|---|---|---|
| `getRepo` of 1M records | 1.66, 1.69, 2.14 s | 0.69, 0.80, 1.14 s |
| Replay of 5M records to a new consumer | 6.6, 5.6, 6.8 s | 4.0, 4.1, 5.1 s |
| Search for three common words | 38, 41, 34 ms | 23, 30, 33 ms |
| `getRepo` of 30 to 60 records | 0.33, 0.41, 0.59 ms | 0.35, 0.57, 0.76 ms |

Reads that did not change varied by up to a factor of two between runs, so only the first two rows are clear gains. The last is slower in each pair;
a small export takes none of the new paths, and the repo differs with the seed.

## Exports

The docs said 3.3 to 4.1 s, and about half of that was the benchmark: its client collected the reply with `io.ReadAll`. It now discards it, for old and new alike.

Of 2.4 s of CPU, all on one goroutine, 1.0 s unpacked records, 0.4 s computed their CIDs, and 0.4 s computed them again to check the first. The store keeps no CIDs,
so that check compared a hash with itself; the signed root is what catches damage. It is gone, and from 10,000 records up a second core unpacks.
The handler also takes each of the export's writes whole, so that the export does not wait for the socket. The three were measured only together.

Reading ahead for the scrub and for replays was written and dropped before any measurement: the pacer counts their cores, and a helper would take those it keeps free.

## Replay

The guess was that the one repo of 1M records held everything up. A timeline of records received and CPU used showed two phases instead. For 3.6 s all cores built
snapshots. Then 4.5 s passed with three cores busy, at 800,000 records/s. Changes are not interleaved, and most records are in changes of many pages, so one shard's goroutine
read and rendered while 63 waited. Now each page inside a change is rendered on a goroutine of its own, up to five ahead. Pages of whole changes, as live traffic makes, are rendered as before.

The result is near the 1.2M records/s that one connection carries [from memory](feed.md).

## Search

Common words that seldom meet make a query read up to its limit of 10,000 candidates, with several calls to the shards for each thousand. An eighth of the
CPU sorted the shards' pages, on the request's own goroutine. They are sorted already, and are now merged only as far as the page goes.

The rest is point reads: index entries, their owners, and the app's row once for each shard and call, which is a fifth. Remembering that row until the shard changes
would help only an idle node, such as the benchmark's, so it was not built.
