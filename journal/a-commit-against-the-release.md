# A live commit, against 886c3343

**Problem.** A commit cost 1.22 to 1.37 times what it did on 886c3343, and most of that [was not traced](convoys.md).

**Method.** One run's total moves by a fifth with its neighbours and its merges. So the three nodes of one cluster ran different builds, each leading a third of the shards, and `perf` split each node's time by goroutine.
Two nodes of one build then agree within about 2 µs in most rows, and 5 in the largest. That is `cost.sh commit` on four busy cores, at 5,000 commits/s in 21 shards, one run for each change.
Figures are µs for a commit on three replicas. The model has the full size's 4.7 commits in an entry, but weighs what is paid for each beat three times too much.

## Where the difference was

| | 886c3343 | 39da95b2 | Why |
|---|---|---|---|
| Merges | 23 to 43 | 24 to 158 | The index, in bursts after a load |
| Planning them | 3 | 11 to 14 | |
| The scrub | 38 to 100 | 0 | It is paced now, which hid part of the rest |
| Checks, the queue and the app | 100 | 133 | Larkfeed 5 reads and writes more private keys; a commit passed through three goroutines |
| Applying | 48 | 64 to 69 | More entries, each with a header, a bundle and an applied row |
| Raft, and closing entries | 26 | 39 | [The beat](a-shorter-beat.md) of 20 ms |
| The log | 19 | 31 | The same, and the seal's rename at each sync |
| Growing stacks | 4 | 9 | A new worker for each commit |

On three machines of 8 cores with consumers, the totals were 602 and 699. Their profile has the same shape, with 32 more for the feed.

## Kept

| Change | Before | After |
|---|---|---|
| **Rounds.** One worker checks and applies up to eight repos of a shard. Only a commit that joins a busy queue is checked ahead. | 140, 133 | 126, 124 |
| **Memtables in huge pages.** The searches of the skip list. | 41, 43 | 26, 29 |
| One goroutine closes a lead's entries, and a worker's stack grows once, to 32 KB | 8.4 | 2.7 |
| A leader's writes wait up to 3 ms for those that it follows. Syncs a second, at half the rate. | 137 | 115 |

**Rounds** keep the shard's locks, caches and open entry on one core, and decode the state once. A round breaks up after 3 ms, so an app that hangs costs its neighbours no more.
With 60 hot repos they gain nothing: 1.93 signatures against 1.82 and 1.92. Two repos at 10,000 commits/s still use several cores, at 159 and 169 µs against 165 and 172.

**Huge pages** were tried four times before and called noise. They were: 15 µs do not show in a total. Pebble takes a memtable from `calloc`, and the linker's `--wrap` sends that to a function which advises the kernel.
Defining `calloc` ourselves would have broken a preloaded allocator. Where memory is fragmented, the kernel may compact it while a new memtable is first filled. That was not measured.

**Syncs.** A beat needs one, and had three. A trace of each sync showed two more causes. The news of a commit cost a follower an empty sync if its last write was unfinished, which was 6% of them.
And one straggler made the log and the lanes forget their crowd, so the next beat's first entry went alone. At 1,500 commits/s on a disk in memory, one run each:

| | Syncs a second | The log, µs | From reading to applying |
|---|---|---|---|
| As it was | 140 | 38 | 14 ms |
| A leader's writes wait | 109 | 32 | 13 ms |
| No empty syncs, and a crowd is remembered for four batches; not run apart | 80 | 27 | 13 ms |

**A moved lead** leaves its open layer unsorted and without a filter. Under overload on three machines such layers were not merged, and seeking them took 20 of the 218 µs of a commit's turn.
The new leader now keeps their index at hand. That was not timed again.

**Quick reads during a load.** Each published stage dropped the leader's list of layers, and it took a new one only when the store had caught up, which in a backfill it never has.
In the main job's burst the slow way took 7 of 550 hundredths of a core. Now a stage makes the list stale for its own repo alone. `cost.sh` cannot show this, and it was not timed alone.

## Tried and dropped

| | Result |
|---|---|
| Go's heap in huge pages too | The queue took 105.6 against 104.8 |
| [Encoding a commit's state at once](a-commit-against-the-release.patch), while it is in the cache | Closing fell from 13 to 7.6, and the queue rose by 4 |
| Not waking a group when its entries are applied, which is 3 of an entry's 13 wake-ups | Raft 25.7 against 23.4 and 24.0; the scheduler 45 against 43 and 45 |

**Wrong guess:** that the scheduler's time follows goroutines' wake-ups. It follows threads' sleeps, and so the timers, packets and syncs of a beat.

## What is left

**The aim is not reached in this model,** and `cost.sh` was not run at full size. Three alternating pairs on busy cores, with all of the above and that hour's merges:

| | Seed 1 | 2 | 3 |
|---|---|---|---|
| 886c3343, µs | 495 | 494 | 503 |
| Now | 435 | 570 | 558 |
| Their ratio | 0.88 | 1.15 | 1.11 |
| The same, by the profiles and for equal signatures | 1.00 | 1.09 | 1.05 |
| Of now: merges and the index | 9 | 57 | 29 |

Other programs shared the disk, so the bytes written could not be compared.

A commit makes about 165 objects and 42 KB, and no site of ours has 4% of the objects. A quarter of the bytes are frames, which every node copies, and a fifth are the entry on its way through Raft and gRPC.
Apart from the signature and the skip list, no function of ours takes 5 µs.

The one large lever is still the number of entries: 50 a second in each shard, at about a quarter of the cost. By [the earlier trial](a-shorter-beat.md) half as many would save a tenth, for 20 ms of lag, so it was not taken.
In the main job at 39da95b2, entries took about 1.1 of a node's 8 cores whatever the rate. Outside a burst, two in five hold no live commit. Holding those for 60 ms might save 0.35 cores, by arithmetic, but each load would then keep its place in the log's window longer. It was not built.
