# Raft's steps on one goroutine

**Problem.** Go's scheduler takes 45 of a commit's 420 µs, and waking threads about 12 more. A node's threads sleep some 120 times in each beat, at about 30 µs a time on a virtual machine.
Each of 64 groups has a goroutine and an applier, and a packet or a sync wakes dozens for a few microseconds each. The floor is one wake for each packet and sync, about 15 a beat.

## Fewer messages: kept

A leader tells its followers of a commit with an empty append, and each answered it. That answer is now left out if the same one has been sent.
It gained 13 µs at 3,000 commits/s on four cores, and about 6 at 15,000 on 32. No message has changed, and a lost answer is repeated after the next heartbeat.

## The convoy: not kept

[The patch](convoys.patch) runs the steps of all groups and appliers one after another. If the first in line has waited a millisecond at a check, which comes every four, each gets a goroutine of its own. Large entries are applied apart.

Three nodes of 8 cores took 15,000 commits/s with no load. The settings took turns of 2.5 s inside each of three runs, twice each. Figures are means, in µs for each 60 of signature.

| | Memtable | Rest of applying | Raft | Scheduler | Meanwhile, flushes and merges | ms to apply |
|---|---|---|---|---|---|---|
| As it was | 30 | 9 | 16 | 40 | 45 | 13.5 |
| [Changes side by side](bytes-of-a-commit.md) | 22 | 8 | 17 | 44 | 79 | 13.3 |
| And the groups in a convoy | 29 | 9 | 14 | 40 | 89 | 13.5 |
| And the appliers | 24 | 6 | 13 | 32 | 35 | 14.1 |
| And the closing of entries | 20 | 5 | 12 | 39 | 114 | 14.4 |

The scheduler's time rises by about a twelfth of the background's. Allowing for that, the fourth row gains about 15 µs on the second, or 4%. The memtable's column also follows how full it was, so the second row's gain is uncertain by a few µs.

Then `burst.toml` was cut to 32 s with no faults, beside a load of 550,000 records/s, two runs each:

| | p50, ms | p99 in the worst 10 s | Greatest | Mean of `raft` | Of `apply` |
|---|---|---|---|---|---|
| A goroutine for each step | 29, 29 | **76, 66** | 115, 110 | 5.9, 5.8 | 0.2, 0.2 |
| The convoy | 37, 32 | 282, 83 | 336, 323 | 19.5, 8.1 | 1.2, 0.9 |

The 282 may be the disk's, but every figure is worse, and the CPU is the same there. Our guess is that small applies wait inside Pebble for a load's large ones, and Raft's steps then wait behind them.
Lag comes first, so it stays out. A convoy that stays apart for a second after each break-up might have both, and was not tried.

**Wrong guess:** that the groups alone would do. Each step then wakes an applier, which wakes the convoy again.

## Where a commit stands

`FOR=20 scenarios/cost.sh commit`, profiled, three alternating runs on 32 cores. The aims were 0.9 times d3119853 and 0.6 times 886c3343. **Both are missed.**

| Candidate | d3119853, µs | Candidate, µs | For equal signatures |
|---|---|---|---|
| The scrub, fewer messages, and the first cache of private keys | 449, 412, 450 | 443, 414, 394 | 0.97 |
| All of this work with the convoy, and also first-seen times, packs in files and Larkfeed 5 | 459, 406, 372 | 398, 406, 356 | 0.95, without flushes and merges |

So without the convoy, the savings of about 20 µs have paid for the new features, and little more. That build was not timed. Flushes and merges alone move a run by 45 µs, which is more than the aim.

Of about 390 µs: the signature 59, the queue, state, entry and app 62, the scheduler 42, flushes and compactions 36, applying 32, merges 15 to 48, transport 22, private keys 17, the proof 17, Raft 16, old records 13, and the collector, stream and log 11 each.
Nothing of ours in it takes much over 5 µs by itself. What scales with entries is about a quarter, so the large lever is still [the beat](a-shorter-beat.md).
