# A start that does not wait for all repos

**Problem.** With 10M repos, one node took 10.4 s to be ready after a cold restart in a burst. Commits were up to 50 s late, and it gave no identity in its fifth second.
That machine gave no profile. So I loaded 10M repos again, kept the directory, and restarted a node of 8 cores on it again and again: 4,000 commits a second,
5 s down, an empty page cache, and eight clients that ask for 1,000 identities at a time. Other work shared those cores.

## Where the time went

I expected the disk, the log's replay, or the new leaders' scans. The stages ran one after another:

| Stage | Three starts | Grows with |
|---|---|---|
| Opening the store | 0.04 to 0.08 s | Files |
| Reading the identities, for at most 4 s | 2.0 to 2.2 s, and 1 µs of CPU for each | **All repos** |
| Opening the Raft log and joining | 1.3 to 1.4 s | One segment |
| Replay and checks | 0.6 to 0.9 s | Up to 15 s of writes |
| Then, beside the catch-up: reading every state once, to warm the page cache | 8% of the CPU | **All repos** |

So no request was answered before the fifth second, and a slower machine misses it altogether. **The 10.4 and 50 s did not come back,** at about a quarter of that run's traffic.
That node was 23 s behind before it was killed, on a host that starved it. The likely story is the full 4 s, a replay four times as long, and no spare core to catch up with. That is inferred.

## Options

| Build | Ready after | Thousands of identities in seconds 3, 4 and 5 | Greatest lag |
|---|---|---|---|
| As it was | 4.3, 4.4 and 4.1 s | 0, 0, 611; 0, 0, 418; 0, 0, 440 | 12, 14 and 17 s |
| No wait for the identities | 1.3 s | 7, 16, **25** | 10 s |
| Nor any reading of states | 1.1 s | 14, 13, **20** | 10 s |
| **The same, and large requests wait for the load** | 2.1 and 3.2 s | 675, 1,229, 693; 0, 599, 1,191 | 12 and 13 s |
| That with 64 scans at once, not 8 | 3.8 and 2.4 s | 0, 116, 698; 507, 1,105, 931 | 14 and 13 s |

With no wait, each missing identity was a read of the store, at over 100 µs. Hundreds of goroutines made those, and the load took 6.5 to 7.5 s and not 2.
So a shard's cache now admits 32 such reads a second until it is loaded. A few lookups pass at once. A large request waits, and narrows the stream's turns meanwhile, as its answers would have.
A node that nobody asks waits for nothing.

The runs without a wait were on a quieter machine, which I take for the reason that they were ready sooner. In the kept build's runs the load had ended by the time that the node was ready.

Reading the states ahead made no difference that I could see, and is gone. This disk gives 3.5 GB/s. On one that gives few reads a second, the first commit of each active repo now pays for one.

| Not built | Why |
|---|---|
| The cache saved in a file | It would load at the disk's speed. But the file needs a record of later writes, and its own rules for snapshots, restores and erasure. |
| Answering every miss from the store | 200,000 a second would take 20 cores while the block cache is cold (arithmetic). |

**What is left.** The load still takes 1 µs of CPU for each identity that a node holds. Three nodes of 8 cores with 40M each need 5 s or more for it (arithmetic), and so would miss the fifth second, though not for commits or small requests.
