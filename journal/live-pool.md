# One pool for live work

**Problem.** Under a backlog each shard started up to 64 goroutines for its repos. Turns limited only the checks, which were the smaller part.
So the backlog sat in Go's run queues, which have no order: Raft, pings and the stream's reader waited 1 to 2.7 s for a core, and the failure detectors took that for a fault.

## The design

`sched.Pool` has one worker for each core, less an eighth. Parsing and checking a run of 16 frames is a task, and so is a turn of up to 16 messages of one repo. Tasks go by their frames' arrival.
A shard fetches its next batch only once the last is checked, and older steps go before newer checks. So a backlog stays in the ring, unparsed.

| Lane | Weight | What it replaces |
|---|---|---|
| Commits | 12 | 64 goroutines a shard, `pace.turns`, the helpers for checks ahead, a repair's head start |
| Delivery: pages of the change log | 3 | The ration of pages in an overload |
| Chores: listings' rows, timers, orders, checks of late inboxes | 1 | A goroutine for each repo; the rush and the share for late commits |

Lanes share time, and not turns: a page takes forty times as long as a step. Strict order was ruled out on paper. A page dated now would wait behind the whole backlog, and one that always went first would let a consumer's history starve the stream.

## Tasks that wait

A step can wait for the log, the disk or an app. A fixed pool would let one hung app stop the node.

| Wait | Answer |
|---|---|
| Known: the log, memory, a spot check | The worker steps aside. |
| Short and unknown: the disk | Each millisecond with tasks queued and a core free or Go's run queue empty, the pool grows by a quarter of its extra workers. It shrinks while over two goroutines wait for a core. |
| Long and unknown: an app | After 20 ms the worker no longer counts. |

In a trial on four cores, 5,000 tasks a second each spun for 150 µs and slept for 1, 2 or 4 ms. By the run queue alone p99 was 0.8, 1.5 and 0.15 s, since sleepers wake together and look like a queue. Counting free cores too made it 21 to 27 ms.
With system calls of 2 to 4 ms in place of sleeps, the pool and plain goroutines alike fell seconds behind in some trials. Our guess is that Go's monitor was slow to take those cores back. No real slow disk was tried.
On one core that was not enough, so the pool yields twice before it looks ([the test](finds/growth-scheduler.md)).

Waiting workers are bounded by what callers have in hand: 256 repos for each shard and source, and a page of chores.

## Measured

One node of two cores, offered 13,000 commits/s, on a busy machine. Runs alternated.

| Pool | Commits/s | Cores used | Before the pool |
|---|---|---|---|
| One core spare; shrinks if any goroutine waits | 5,300 | About 1.5 | 8,700 |
| One core spare; shrinks if over two wait | 5,700; 6,200 | 1.53, 1.59 | 7,300; 7,300 |
| **A spare core only from eight up** | 6,600; 7,400 | 1.71, 1.75 | 7,400; 7,200 |

**Wrong guess:** that growth would fill the spare core. The queue is empty for a moment between two batches, and each time the pool shrank.

In `overload` on one node, the first row's pool applied 92% of its best rate in its worst 5 s, against 68% without it, but that best was lower. Its backlog showed where it should: `dispatch` had a mean of 3.2 s, and `queue` 17 ms.
On three nodes of one core it was 57% against 25%, one run each. [A shorter beat](a-shorter-beat.md) has the stages at the peak.

**A spin.** With the rush gone, every late inbox went to the catch-up. That paused a review just before its end, so a late commit which had to wait on was reviewed again without end (`TestAccountSeeds/8`). The share had hidden this by pacing it.

## Not moved

- A caller that would only wait still runs an idle repo's queue itself, since a first load makes five calls.
- A live change is rendered on its connection's goroutine. On the pool, a crowd of readers would compete with commits.
- The feed's turns stay. They bound a reader's memory, and not its CPU.
- Frames that are read again from the relay are as old as that reading, so under a long backlog their shard goes last. Dates in frames would be fairer, but a second relay that replays hours would then starve the first.

## The leader's other jobs

`shard.Leader` had 203 methods. Retention, reviews, discovery, the export's vouching and migrations are now packages with their own state. They see the leader as `visit.Shard`: its log, its view, two ways to a repo's queue, and one scan that gives way to the scheduler.
That leaves 147. Lookups, listings, settings, orders and bulk changes still use the repos' private fields, and have not moved.

Nothing here is stored or served but the metric, so hiding, erasure, backups and upgrades are as before.
