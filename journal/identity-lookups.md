# Identity lookups after a cold restart

**Problem.** With 4M repos a restarted node should answer 200,000 lookups a second while it catches up with the stream. It answered none then,
and 120,000 warm and idle. Each was a `Get` of a 400-byte state, 55 µs, and the states are 1.5 GB that every commit scatters over the levels.

| Option | Verdict |
|---|---|
| A larger block cache | Measured before: 320,000/s with 2 GiB, after 12 s of misses. |
| A small row of its own, read by `Get` | Built, and is the path of a miss. 3.6 µs when its block is cached, but random DIDs each need another block. |
| The same in sorted batches | Not built. A batch of 1,000 is 16 DIDs to a shard of 60,000, so no two share a block. |
| A mapped hash file | Not built. It would scale with the page cache, and needs a crash story of its own. |
| Those rows, and a bounded cache filled by one scan (kept) | 0.4 µs to load an identity and 0.7 µs to answer one (`BenchmarkIdentities`, on a busy shared machine). |

The row holds the key as text. That is 16 bytes more, and no base58 for each answer. Followers apply opaque batches, so the replica now shows each
batch to the cache, which drops what it touched. Dropping is easier to get right than updating: a read is kept only if no write to its class of DIDs
has come since before it began.

## The cache alone was not enough

The first run at 4M had two nodes. They were ready in 0.7 s, and then the scan got almost no CPU, since Go shares the cores among goroutines and catching up has thousands.
On the busier node lookups were still reading the store in the fifth second. Being ready early was worth nothing, so the scan now goes first, for at most 4 s.

A request has the same trouble, and Go polls the network only every 10 ms unless a core is idle. So while identities are asked for, a backlog of
frames is held to five eighths of the cores (`shard/seats.go`, since removed: see the last section). **Its worth is not shown.** Signature checks had begun to take turns meanwhile, which does part of the same job:

| One node on 4 cores, 150,000 repos, 8,000 commits/s, alternating | Lookups/s | Greatest lag |
|---|---|---|
| With seats | 946,000; 800,000 | 11.0 s; 14.7 s |
| Without | 867,000; 736,000 | 11.0 s; 11.8 s |

It was kept because three nodes without it, at 300,000 repos, reached only 255,000. The simulator may have been the limit there too.

## A false alarm

One of those runs reported a skipped commit. An account had rotated its key twice during the outage, so its first `#sync` was signed by a retired key and rightly refused.
The checker now lets a `#sync` pass over that one.

## At full size

On four machines (seed 8312) **the slowest node gave 46,000 a second, a miss.** Every other limit held. The profiles show no read of the store for an identity, and about 0.35 cores
spent on lookups on each node; two nodes of the three had half their cores idle. The simulator's eight cores were full for the last 2.5 s of the step, the timed second included.

My first guess was that judging the replies filled them, and the runner now judges the timed ones after the step. That is probably not the cause: the same
machines carried three times 255,000 at 300,000 repos, and in the two-node run the simulator had the same four full seconds after the lookups had ended. The better guess
is that the new owners list all 4M repos at once, which also fits the state reads in one node's profile. I have no profile of the simulator.
If so, a first sweep that waits until the stream has been caught up with would cure it, and would spare the cold disk too.

The listing was there by mistake: the stream's first frame had been taken for a loss, which forced a full sweep, and the restart resumed it. With that fixed (bb82eef), seed 9501 gave
**180,000, still a miss,** and no other violation. The simulator had 7 cores busy until the timed second, and 3 in the two seconds that hold it; the nodes had 6 to 7. So the limit is now
probably the nodes' catching up. Fewer seats for the backlog is the next thing to try.

One node took 3 s to begin its scan, reading 65 MB/s on 1.4 cores. I suspected Pebble's manifest, which turned out to be 1 MB. Not explained.

## The profile, and one gate

On the 32-core machine the same code passed, with 468,000 (seed 31001). So the miss belonged to the slower machines, which I could not use again, and the job was a margin.
Those gave 2.6 times less.

I had expected JSON. In the timed second it was 29% of the handler, and the cache was 63%. At 4M identities a lookup waited for main memory three times: for the map, for
the slot, and for the start of the slot's page, which Go touches as the nil check of a pointer to an array. The lock around each lookup kept the CPU from overlapping the waits. A trace showed
worse: a node's eight handlers spent 0.8 s a second blocked on those locks, and 1.1 s waiting for a core once woken. `BenchmarkIdentities` had one shard, which fits the CPU's caches, and so said 0.7 µs.

Now a request takes each shard's lock once, shared, and looks for its DIDs in short loops. `BenchmarkFourMillionIdentities` gives 0.46 µs each, and 1.9 µs one at a time.
JSON is now over half of the handler, and was left to the standard library.

Then the gate. These are lookups/s on the slowest node, and the greatest lag, after a 10 s outage. The three builds took turns:

| | 8 cores, 400,000 repos | 4 cores, 150,000 repos, two seeds |
|---|---|---|
| Old cache, seats | 481,000; 14.7 s | 486,000 and 529,000; 18.6 and 16.2 s |
| New cache, no gate for readers | 771,000; 19.3 s | 673,000 and 452,000; 20.2 and 22.5 s |
| New cache, three eighths of the cores get turns (kept) | 889,000; 18.0 s | 961,000 and 883,000; 23.1 and 24.7 s |

With no gate, half a machine was no better than before, and dividing by 2.6 would miss again. So idle cores do matter, and the turns now provide them. The price is a slower catch-up under such a load,
by 3 to 8 s against the old code, some of it because these runs were ready later. Seats gave way for 250 ms after any request at all, so one idle poller could hold back an overloaded node for good. Now each identity
buys 10 µs. That rule came after the table; at those rates it narrows the turns all the time, as the measured build did.

The unchanged scenario then gave **815,000** at full size (seed 31201), with a greatest lag of 20.7 s where the old code had 19.3.

## Loading 40M at a cold start

On a quiet machine of eight cores, lookups passed 200,000 a second in the tenth second, in two runs. We took the disk for the limit, and it was the CPU: 49 core-seconds, 28 of them in the cache's index,
which grew by steps and missed the processor's cache once for each row, between two locks. It is now made at its size, and filled 32 rows at a time. That left 34 core-seconds, and the sixth to eighth second in three runs.
Pebble's scan is 15 of those, and touching 2.5 GB of new memory 5. So the limit on eight cores is about 3 s, if the disk gives 1 GB/s. Until then each lookup of a random DID waits for the disk.
