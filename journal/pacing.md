# How backfill yields

**Problem.** Backfill wants every core, the whole disk and the whole link. Go has no priorities, and Pebble
shows batches in order, so a live commit waits behind whatever bulk work was admitted before it.

Each step below was found by running `burst` or a shorter cut of it, and reading why backfill was paused.

| Step | What was seen | Change |
|---|---|---|
| 1 | A node downloaded all 400 busy repos in ten seconds and sat on them for up to 80 s, with 4 GB of memory and 40 s of lag. A job held one slot whatever its size. | A job takes a slot for each 256 KB. |
| 2 | Still 5M records in the first ten seconds. A job gave up its slot after 50 ms on the network, so congestion started more downloads. | A job takes its slots back once the reply has begun. |
| 3 | Backfill fell to 10,000-60,000 records/s in bursts, with a quarter of the CPU idle. The pause went by the slowest commit, which was usually one busy repo working off its inbox. | Go by the fastest commit of each entry. Check a busy repo's commits on several cores. |
| 4 | Reading the feed's tail was 11% of a node's CPU: three seeks through every level for each entry. | Point reads from a head kept in the shard's header. Entries close every 20 ms, not 10. |
| 5 | p99 was 350 ms with backfill at 305,000 records/s. Pausing is all or nothing, and between pauses the cores were full. | Above 45 ms of lag, narrow the window of bulk writes, down to an eighth. |
| 6 | On separate machines the engine's own lag was under 0.2 s and the checker's 10 s. The frames were waiting on the link. | Pause when the median age of arriving commits rises 150 ms above its recent low. |
| 7 | At a cold start, busy repos waited behind thousands of idle ones that had finished downloading first. | Tried in c2c71f1 and reverted: letting a repo with commits in its inbox go ahead. |

**What is not shown.** Steps 1 to 5 were not measured one at a time on a quiet machine; their sum is in
`baseline.md`. Step 5 went in together with a fix to the simulator, whose two players had run up to 0.3 s
behind their schedule, so part of the fall from 350 ms to 105 ms is the simulator's. Step 7 made the worst lag on an overloaded machine 36 s where it had been 10 s (one run each,
and the loads differed). The likely reason is that a repo whose first commit came just after its download waited behind every busy one. First come, first served stayed.

Step 6, three nodes and the simulator on four 8-core virtual machines, 9,000 commits/s with backfill, alternating:

| | p99 in the worst window | Backfill, records/s |
|---|---|---|
| Blind to the link | 1.23 s, 2.03 s | 258,000, 275,000 |
| Pausing when the stream is late | 1.13 s, 1.29 s | 261,000, 252,000 |

That is a small gain on two runs. Downloads that have begun go on, and the 64 MB that wait to be stored must
drain before any fewer begin. At 15,000 commits/s those machines' links could not carry the stream and the Raft
traffic together, and lag reached 10 to 16 s with or without it. Slowing the reading of bodies would act sooner, and is untried.

**A first version** of step 6 left backfill a tenth of the time, in case the relay itself was late. In a tenth of
the time it did half its usual work. It now gets one moment in five seconds.

**A wrong guess.** That a larger memtable or a deeper level 0 would end "flushing is behind", the commonest
reason for a pause. See `packs.md`. One goroutine flushes, and with Larkfeed that caps a node near 300,000 to 400,000 records/s.
