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

## Again, with the smaller index and the new reads

62370cc8 against 886c3343, seeds 611 to 613 in turn, with 36M records at 4.9 to 5.3 times the memory. All six runs passed. The first pair had a busy host, whose cores waited 352 and 443 s; the others waited 28 to 97.
Rates are requests a second with a p99 of 50 ms, and in brackets the most at any.

| | 62370cc8 | 886c3343 |
|---|---|---|
| Hot counts | 4,526, 6,400, 6,400 (6,388, 9,051, 9,051) | 0, 0, 200 (200, 276, 570) |
| Cold counts | 4,037, 4,800, 4,440 (4,732, 6,444, 4,800) | 0 (75, 75, 100) |
| Likers | 1,132, 800, 1,346 (1,600, 1,558, 1,600) | 0 (25) |
| Common words | 1,132, 952, 1,600 (1,600, 1,527, 3,808) | 0 (20, 25, 25) |
| Rare words | 800, 673, 952 (1,590, 1,430, 1,600) | 0 (25) |
| Thousand records loaded a second | 526, 608, 711 | 609, 857, 661 |
| µs a record, to the load's end | 28.7, 27.4, 23.7 | 22.9, 18.9, 19.3 |
| The same, until rest or for 20 s more | 31.9, 30.3, 26.8 | 23.1, 19.2, 19.4 |
| Bytes kept for a record | 234, 241, 238 | 176, 175, 178 |
| Median lag, ms | 29, 29, 28 | 46, 45, 43 |
| p99 lag with no reads, ms | 40, 46, 50 | 63, 62, 61 |
| The worst p99, just after the restart, s | 1.13, 1.34, **2.19** | 1.84, 1.78, 2.07 |

Ten times the counts and likers, and five times the searches, are met in each run, though 25 is again a floor's figure. Bytes are 1.33 to 1.38 times. **CPU is 1.38, 1.58 and 1.38 times, where 1.4 is the limit.**
**Common words fell,** from 1,600 to 2,300 in the last comparison; that was on another machine, and we did not trace it.
The old build read 1,050 blocks for cold counts and 3,700 to 5,900 for a list. The new one's show as 0 to 18, but mean little: the reads of the idle step are subtracted, as is its CPU, and two figures of CPU came out negative.

| New read | Answered a second | Median, ms | p99, ms | Refused or lost |
|---|---|---|---|---|
| `active` | 3,200, 6,400, 6,400 | 3 | 29 to 38 | None |
| `rare_hits`, at the lowest rate tried | **No rate met 50 ms;** 50 at most | 52, 47, 33 | 102 to 159 | None |
| `rare_best`, the same | **None either;** 45 to 48 at most | 72, 110, 73 | 265 to 528 | 8% in one run |
| `common_hits`, of 6 a second | 6 | 241, 231, 106 | 413 to 738 | None |
| `hits_without`, of 6 | 5.6, 5.8, 6 | 345, 319, 193 | 598 to 1,050 | 7%, 3%, none |
| `common_best`, of 6 | **1.6, 0.8, 1.2** | 1,048, 1,254, 1,285 | 2,804 to 2,954 | **73%, 87%, 80%** |
