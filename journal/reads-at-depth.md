# A scenario for data that is larger than memory

**Problem.** Every scenario's data fitted in memory, which hid that a read cost shards × layers.

## The limit on memory

| Way | Verdict |
|---|---|
| A cgroup for each node | The real thing, but it needs privileges, and none was to be had where this ran. |
| Count each file's cached pages, and evict some | `cachestat` needs Linux 6.5, and `mincore` over millions of pages would take a core. |
| Drop all of a node's pages once it has read and written enough (kept) | A page is cached no other way, so `/proc` gives an upper bound. |

The cache is then half empty on average and forgets hot pages too, which is harsher than a cgroup, for any build. The node is not told of a limit, so the scenario restarts it with a small block cache and heap.
`data_to_memory` is measured and not assumed: the first run reached only 3.0, with 25M records and the default cache.

## The keys

A cold post is the subject of any old like, so popular ones come up as often as they were liked, and nearly all others once. `repos.closed` was left off: it gathers the likes on the few posts of popular accounts, and those would fit the totals in memory.
So a page of likers looks for its post's text, and seldom finds one. `repos.languages` is off too, since the checker does not match parts of Japanese words as Larkfeed does.

## The rate

Each kind gets eight trials of a second. The first search went down without a floor after one bad second, and ended at one request a trial. A near miss is now tried again, and the search stops at a quarter of its first rate.
The highest rate that passed is a little lucky, for both builds alike.
