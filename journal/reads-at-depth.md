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

## The index against 886c3343

Three runs each, in turn, on 32 cores; `docs/performance.md` has the rates. 886c3343 met the p99 in one of its fifteen searches, so a ratio exists only for the most that was answered: for cold counts 57, 23 and **3.8** times, and over 45 for lists.
The third run of the new build had a busy host, whose cores waited 131 s. Its load cost 1.62 times the CPU, against 1.28 and 1.26. The old build's lists were tried only at 100 and 25 a second, so 25 is a floor's figure; they cost 100 to 240 ms of CPU each.
One of its runs failed the scenario's own limit, with data only 3.65 times its memory.

The limit follows the data, so the new build was allowed more memory. It used the same 1.5 GB. Its cold counts read almost no blocks, since the counters' pages fit what cache there is: at this size they measure CPU.
Trials of counts that read more blocks than usual stalled for 0.3 to 0.5 s, which we take for merges of runs and did not trace.
