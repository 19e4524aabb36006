# Checks take turns when a node falls behind

**Problem.** Through `/channel`, 35,000 commits/s had a p99 of 0.5 s and 40,000 failed within 12 s. At 220 µs a commit that is 10% more
than 8 cores can do, which should leave a backlog of 1.2 s, not more than 5.

A repo's next event waits for the ack of the one before, so the busiest repo needs a round trip every 2 ms. With thousands of checks runnable,
no processor runs out of work, and Go then polls the network only every 10 ms. We inferred this from the scheduler's design and the trials below; we did not trace it.

One node on 6 cores of a shared machine, 150 active repos, 8 s at each rate, one run each. The machine's speed drifted, so the load is the rate times the measured CPU for a commit, over 6 cores.

| Design | Load | p99 | The backlog alone, by arithmetic |
|---|---|---|---|
| Go's scheduler | 102% | 4.3 s | 0.1 s |
| The same | about 108% | over 5 s | 0.6 s |
| 4 signatures at a time, first come first served | 111% | 3.8 s | 0.9 s |
| 5 at a time | 109% | 2.1 s | 0.7 s |
| 5 at a time, oldest frame first | 119% | 1.7 s | 1.5 s |
| The same, only once a frame is 30 ms late (kept) | 142% | 3.6 s | 3.4 s |

A plain semaphore is fair among repos, which is the wrong fairness: quiet repos stay on time and the busiest bear the whole shortfall. Ordering by the
frame's arrival spreads it evenly. Always taking turns seemed to cost CPU at ordinary loads (200 to 253 µs against 184 to 200, within that day's noise), so they start with a late frame.

Calling `runtime.Gosched` after each check was not built. It would put live work in the global queue, behind backfill.

**It helps with backfill too.** A shortened `burst` with no faults, three nodes on a quiet 32-core machine, alternating: p99 in the worst 10 s was 0.23, 0.69 and 0.11 s
without turns, and 0.14, 0.10 and 0.08 s with them. The host took time from the first two runs without and the first with.

**Fewer entries.** Closing log entries every 60 ms and not 20 took a commit from 241 to 226 µs in one pair of runs, and the signature's share from 51.9 to 54.7%.
That is too much lag to pay always, so it applied only while frames queued for 250 ms. It now [follows the rate](commit-cpu.md#a-second-pass-fewer-larger-steps).

**What is left.** A deep backlog is parsed frames on the heap, and marking them took 7.6% of the CPU in one profile, against 0.6% otherwise. So a long overload still feeds itself a little.
