# Backlinks

**Problem.** Apps ask which records link to something. Constellation answers that for any lexicon, but only since it began to listen. We wanted its three main methods over all history, at 25 bytes a link.

## The rows

A list is the links to one subject from one source. It must give a count, a count of accounts, its records newest first, its accounts, and the records of some given accounts.
The last is common: it is how a page learns whether its viewer has liked a post. Each must cost the same for ten links as for ten million.

| Design | Bytes a link, alone in its list and shard; in a long list | Fault |
|---|---|---|
| An entry for each link, and a counter | 29; 10 | Finding one account's links, which each live link needs too, reads the shard's whole part of the list: 156,000 entries for ten million links. |
| An entry for each account with its record keys, and a counter | 31; 13 | No order by time. A bot's value grows without bound. |
| Both entries, with only 4 bytes of the time in the first | 38; 19 | Each page needs a second read for the keys. |
| Both entries (built) | 42; 22 | The bytes |

Those are arithmetic. **Measured, a link takes 40.3 B, so the aim is missed** (`BenchmarkRows`: 16M simulated records in one shard, which stands for a billion, and 1.16 links a record).
That is near the first figure, so few simulated links share a list within their shard. The real network's large lists would lower it; by how much is not known.
Even the first design misses 25 there. An exact name of 11 bytes is stored twice, since counters and entries lie apart. Counting short lists by their entries would save 9 B, but `Apply` cannot know which lists are short.

- The accounts are the links less the repeats, and only a repeat writes the second counter.
- An account with several links in a list gets a third entry for each, under a hash of its DID. So no value grows.
- A first load and a withdrawal read nothing: they sort their links in memory. Beyond 262,144 links they write in parts, and a bitmap of 16 MB says which lists may need a read.

## Extremes

The times are in [earlier-figures.md](earlier-figures.md#backlinks). A list of ten million is about twice as slow as one of ten. It came from 20,000 accounts; ten million accounts were not run.

The first version filled each page whatever that took. After a spammer's links are withdrawn, every read of the list would have passed over them all until a merge. A page now ends after ten bounded scans.
A read for given accounts has only the request's deadline for that, and meets only their own deletions.

A first page used to skip its scan of future keys if it had as many links as the total. The total is read earlier, so a new link could take the place of those:
4 of 3,500 lists under load lacked some. It now scans all keys at once, and starts again only if it meets a future one.

A megabyte can hold 200,000 links, so at first only 1,000 counted, down to 32 levels. That gave short counts with no sign, and bounded little, since a commit can bring 200 records.
Now all count, and a source that is too deep to be searched is refused when it is asked for. On busy cores, replacing one record's 10,000 links took 0.49 s and 90,000 took 3.5 s.
Four fifths of the app's time is the one `Lookup` for each list. Replacing 100,000 links took 2.3 s, mostly on that repo's queue: meanwhile the slowest commit of another repo in the shard
took 96 ms against 15, in one run on two cores. Nothing limits an account that does so all day.

## Constellation's clients

Its lexicon has an optional `cursor`, and its server sends `null`. Clients are written against the server, and one that loops until `null` would never end without it, so we send `null`. Clients ask for 1,000 where the lexicon allows 100.
Its server normalises a URI when it stores it, and not when it is asked. We fold only case, on both sides. The interop test uses `@atproto/xrpc` with schemas of our own; no client written for Constellation was run.
