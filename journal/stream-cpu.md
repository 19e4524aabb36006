# The stream reader's CPU goes to waking up

**Problem.** The whole budget for a commit is 200 µs, and every node reads every frame. Peeking
takes 0.1 µs and the rest is one copy, so the reader looked free. `BenchmarkLive` said 48-51 µs a
frame at 15,000 frames/s, four times its cost at full rate.

CPU a frame in µs, three runs each, on 8 cores of a shared machine:

| Design | 15,000/s, all shards | 15,000/s, a quarter | Full rate, all shards |
|---|---|---|---|
| Wake the leaders after each socket read | 48-51 | 31-35 | not run |
| And sleep 2 ms after a short read (commit 775cbb4) | 35-38 | 30-32 | 12-14 |
| And wake leaders at most every 10 ms (1698b98) | 32-42 | 29-34 | 4.1-4.3 |
| And raise `SO_RCVLOWAT` during the sleep (846ff48, kept) | 21-22 | 11 | 3.5-3.9 |
| The same with a 4 ms sleep | 19-21 | 9-10 | 3.7-4.4 |

**Wrong guess.** Sleeping should have removed nine reads in ten, and it barely helped. The socket
stays registered with the runtime's poller, so each packet still wakes an idle thread although no
goroutine is waiting. Raising the low-water mark for the length of the sleep stops that. The saving
is largest on a machine with idle cores, which is where CPU per commit gets measured.

4 ms saved little more, and cut the full rate from 255,000-324,000 frames/s to 180,000-253,000.

Rounds of 10 ms also took batches from 1.4 frames to about 50 at full rate, and from 1.2 to 2.7 at
15,000/s. They add 5 ms of lag on average, against a target of 250 ms.

**The export.** An entry costs 18 µs, and 72% of that is decompressing its key, so a page's lines
are parsed on half the cores. JSON was chosen for behaviour, not speed: `encoding/json` matches
names in any case, so an operation with an `ATPROTO` key could have shown us another signing key
than the one the directory publishes.

A first read of 4M entries from the simulator took 167 s, mostly in the simulator, which then
derived each key on one goroutine. Once that was parallel, our parsing between two requests showed:
28 s of 82. Now only the ends of a page are found before the next request, and its keys are
decompressed during it: 9 s of 89. The totals say nothing, as the machine's load was near 100 on 32
cores in both runs; three alternating runs of 1M entries gave 5.2-6.4 s outside requests before and
1.8-2.3 s after.
