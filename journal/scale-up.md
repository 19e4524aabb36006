# What a repo costs at 4M

**Problem.** On four machines 4M repos loaded 33% slower than 400,000, against a limit of 20%, and nobody had a profile. On one machine, with the
simulator sharing 26 cores with the nodes, the same code was 18% slower: 9,900 repos/s against 12,200. I profiled every second of both loads.

| Core-seconds of three nodes for 400,000 repos | In the small load | In the large one |
|---|---|---|
| All | 506 | 696 |
| Compaction | 28 | 102 |
| Reading states | 33 | 78 |
| Memtable inserts | 88 | 85 |
| Signatures | 46 | 52 |
| Flushes | 21 | 23 |
| Garbage collection | 11 | 15 |
| Reading the queue of wanted repos | 7 | 9 |

The collector and the queue were suspects, and are innocent. One node worked alone for the last 20 s of 400.

## The runner

The largest cost that could simply go was ours, and not the nodes'. To see whether the load was over, the runner formatted a complaint for every repo
still to come, over and over. Late in the load that took 0.75 cores, and its collector 2 more. It now stops at the first repo that differs.
This does nothing for users, but the figure had included it.

## States

A first load reads a repo's state four times: twice for the listing, once for the directory's export, and once for the fetch. The first two usually find nothing, after searching
every level, and were up to a third of the CPU while hosts were being listed. A leader that starts on a nearly empty shard now keeps a Bloom filter of its DIDs (`shard/stored.go`).
One that takes over in mid-load has none, since filling it would mean scanning all the states.

Pairs of runs on all 32 cores, both with the mended runner. The later build also has a few unrelated commits.

| Seed | Before (a3ab305): small, large | After (5f9582b): small, large | Repos after 30 s of the large load |
|---|---|---|---|
| 31101 | 13,040; 11,650 (11% less) | 12,540; 12,470 (1% less) | 118,000 before, 170,000 after |
| 31102 | 12,750; 11,790 (8% less) | 13,160; 11,950 (9% less) | 123,000 before, 151,000 after |
| 31103 | 13,150; not run | 13,000; not run | |

So the filter gives 1 to 7% at 4M, and nothing visible at 400,000. **The target was met before it:** equal machines, enough cores and the mended runner did most of the work.
The four machines were not tried again.

## Compaction, left alone

Flushes wrote 4 GB of tables and compactions 31 GB, at about 90 MB/s a core. That grows with the logarithm of the data for any randomly keyed rows, and Larkfeed's are most of them. None of these was built; the gains are arithmetic:

| Option | Gain | Price |
|---|---|---|
| Three times as many sublevels in L0 | 4% of the CPU | About half of it back in reads, live ones included |
| Memtables twice as large | 1.5% | 128 MB or more |
| Files split where the append-only rows begin | 3.5% | Over a hundred small files a flush |

## Not explained

The rate is taken from the consumer that asks only for heads. After a large load the runner waited another 17 s before these changes, and 41 s after them, until both consumers had
everything. The nodes were idle in the first case. My guess is that the consumer which judges every op cannot keep up with 12,000 repos a second; I did not confirm it.
