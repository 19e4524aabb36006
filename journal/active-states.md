# The states of active repos stay in memory

**Problem.** With 500,000 active repos a commit cost 12 to 27% more than with 400, and 53% more with a cold page cache. The aim is 20%. A shard kept 256 states, so nearly every commit read its own from the store:
16 µs in a warm profile, and a disk read in a cold one. A first load read each state twice more.

| Option | Verdict |
|---|---|
| A larger LRU of decoded states | About 1 KB and six pointers each. The collector runs every 12,000 commits, and would mark them all each time. |
| A larger block cache | Measured before at 2 GiB: 269 against 271 µs. A block holds some twenty states, of which one is active. |
| fastcache or bigcache | Both append each write to a ring. Busy repos would push out all others in about a minute at 15,000 commits/s. |
| **Stored rows in pages without pointers, rewritten in place** (kept) | About 500 B each, and the row is already encoded as its entry closes. |

There are two generations. When the young one is full or an hour old, the old one is dropped, so memory follows the repos that were written lately. Only a shard's leader writes its states, and the cache dies with the lead, so nothing is ever invalidated.
Reads do not fill it: a sweep would push out every active repo.

## Runs

One Larkfeed node shares a small machine with the simulator. It holds 500,000 repos of about 22 records, and its tables are dropped from the page cache five times a second. Traffic lasts 60 s. The figure is all the node's CPU for each commit, sweeps included.

| Case | 400 active | 500,000 active | More |
|---|---|---|---|
| Running since its load, 6,000 commits/s | 450, 453 and 439 µs | 437, 451 and 451 µs | -3, -1 and 3% |
| Just restarted, 10,000 commits/s | 389 and 413 µs | 524 and 530 µs | 35 and 28% |

The first row has the cache as the load left it, with every state in it. Both rows carry much that is not the commit, such as sweeps and the load's compactions, which makes the share look smaller.

**After a restart the aim is missed,** since every repo's first commit still reads the disk. The node also fell behind then, by up to 25 and 8 s, where with 400 repos it stayed within 0.7 s.
The build before the cache was not run in these cases.

Filling the cache at the start of a lead was not built. The states are ordered by DID, so finding the active ones means reading all 18 GB. The change log does name them, in order of time.
