# Small repos in runs, and a bound on jobs

**Problem.** Each small repo paid alone for its permit's messages and for a log entry, and waited three times for a core.
In the main job a node also had 33,000 jobs that waited for a relay and 8,000 that waited for a lookup, each with a second goroutine.

**Method.** Three nodes with 64 shards load 100,000 repos of 6.6 records, with no consumer and no traffic, on four crowded cores that the simulator shares.
CPU time swings by a fifth there. So costs are `perf` samples over those of the signature check, which is the same for each repo and takes about 60 µs. Each line is one run.
These nodes load a fifth as fast as real ones, so whatever goes by the clock, such as entries and polls, weighs too much.

## Where it went

| Jobs | HTTP | Permits | gRPC, with Raft's | Raft and its log | Applying | Flushes, compactions | Stacks | Go's scheduler | Keys, listings, merges | All, with the signature |
|---|---|---|---|---|---|---|---|---|---|---|
| 5.2 | 2.5 | 1.9 | 2.6 | 3.8 | 3.3 | 1.7 | 0.6 | 1.7 | 2.5 | 26.9 |

Permits were 20,000 of a node's 25,000 messages to nodes. Within a job nothing stood out: packing 0.55, the app 0.5, its rows 0.65, and the five calls to the queue 0.6 beside their steps.

## Runs

The dispatcher gave each host one job in turn. So a message to the hosts' owners had one permit for each host, and a node's loads of any 20 ms were spread over all its shards.
But a queue reads its next DIDs from one shard. If those start together they share a want, a grant, an entry, the host's counts in it, and a path through the memtable.

| Hosts | Design | All | Permits | Applying | Raft | HTTP | Exchanges with a desk | Written for a repo |
|---|---|---|---|---|---|---|---|---|
| 200 | In turn | 29.7 | 2.3 | 3.7 | 4.1 | 2.8 | 74,000 | 6.9 KB |
| 200 | Runs of 256, as wide as the host allows | 27.3 | 1.6 | 2.9 | 3.6 | 3.1 | 39,000 | 5.7 KB |
| 100 | In turn | 26.9 | 1.9 | 3.3 | 3.8 | 2.5 | 63,000 | 6.9 KB |
| 100 | **Runs of 128, eight wide (kept)** | 23.7 | 1.2 | 2.4 | 3.0 | 2.6 | 22,000 | 6.0 KB |

The last line has two smaller changes, which were not run alone. Jobs reuse goroutines, and stacks fell from 0.63 to 0.46. A node's desks answer a message on one goroutine, and not on one each.

- **A wide run costs connections,** at a host that lacks HTTP/2. A grant of 32 also makes the broker poll five times as often. So a run widens only while no other host waits.
  Even so, with 1,000 such hosts a node keeps its limit of 4,096 idle connections, each with two goroutines. In the main job dialling was 0.7% of the CPU, and scanning all stacks 2.4%.
- **Runs of slow jobs starve other hosts.** `TestABusyNodePrefersTheLongestWayToGo` showed it. So a run goes on only after a job that was small and prompt.

## One step

A small repo took a step for its request, one for its download, a place, and a step for its build. Now the first 32 KB of a reply are read without a step.
If that is all of a first load, one step covers the rest, and it needs no place. With 100 commits a second, jobs fell from 5.9 to 5.2 and Go's scheduler from 8.2 to 7.1.

## The bound

A job whose host keeps silent for a second is no longer counted, so that hosts which hang stop nobody. One that waited for the directory or a relay passed for such a job. Only the window of 1,024 for each host bounded those.

| Option | Verdict |
|---|---|
| They keep their slots | 256 repos whose `did:web` hangs would stop all loads. |
| They count as the pool's jobs | From 2,048, every host's window is one, also if none of its repos waits. |
| They are put back, and the queue goes on | While most lack a key, each pass costs a permit and a read for every one. |
| **They are counted apart, and stop only their own queue (kept)** | 2,048 for a pool, and one for each queue |

**That alone let 7,600 wait** in the main job. A job shows that it must wait only after its permit and its step, and by then its queue had begun a whole run.
So once one has waited, the queue's next 16 count from their start. In `TestFewJobsWaitForAServerThatIsOnlySlow` that took the most from 5,200 to 2,240. It has not run at full size.

The price is that a queue's repos which could go on stand behind one that cannot, once 2,048 wait.

A load that waited for room also woke each second, and read its state to see whether a repair needed the repo. The dispatcher meets that repair's row anyway, so it now ends the wait.
The timers and reads were 0.6% of a small repo's cost.

## Repos of real sizes

3,000 repos of 6M records cost 12.4 µs a record, of which jobs were half: packing 20%, the app and its draft 19%, the download 9%. Permits, entries and calls to the queue were each under 1%.
Fifty dumps of a node's goroutines had nearly all jobs waiting for a place or a step. A place's holder waited for the replicas' files 15% of the time.
Work in a place is 40% of the CPU, so a node of eight cores needs about four of its eight places. By that arithmetic, places leave no core idle.

## Not built

| Idea | Gain, by the profile | Why not |
|---|---|---|
| Join a load's last two calls to its queue | 0.3% | The repo would be released before its failure has been acted on. |
| HTTP/1.1 without the library's two goroutines | 4% | Real hosts speak HTTP/2. |
| All hosts' runs in one shard at a time | Not measured | A host has 15 to 47 repos in a shard, so it would be dialled anew for each few. Under traffic each shard makes its entries anyway. |
