# A whole cluster in virtual time

**Problem.** Two checkers and 200 chaos seeds had missed a deadlock, two crashes and an applied forgery. Those seeds vary the order of faults,
but all have three nodes, one app, two consumers and small records, wait for recovery between faults, and cannot cut power. Each takes a minute
of several cores, and a ten-minute promise takes ten minutes to break.

## What was built

`internal/virtual` starts real nodes through `atmirror.Start`, inside a `testing/synctest` bubble with the simulator. A node takes its disk, its
network and its date from a `machine.Machine`. Timers needed no change, since the bubble replaces them for the libraries too: Pebble, gRPC, TLS,
`net/http` and the WebSocket library all run in it as they are.

| Question | Options | Choice |
|---|---|---|
| Which checker | `audit` records and then judges, from other processes. `sim/check` holds the simulator's history in memory. | `sim/check`, through the existing runner. A seed draws a `Scenario`, and the runner got an interface for its nodes. So there is no third checker and no third runner. |
| How a test reaches inside | Fields in the public `Config`; a copy of `Start` in the test; a value in the context | The context. The public API is unchanged, and the wiring under test is the real one. |
| One process or many | Many bubbles in one process, or one in each | A process for each seed. A panic or a deadlock then fails one seed, and no pooled channel can cross between bubbles. |
| Locks held across a wait | Patch the runtime with an overlay, so that waiting for a mutex counts as idle; or change those locks | The locks. There were five, and one channel made at start-up. A patched runtime would rebuild every package, and test a Go that nobody ships. |
| Killing a node | Goroutines cannot be killed. | Its sockets are closed and its disk is copied as a crash would leave it. The old node is then closed on a disk that is thrown away. |

With instant disks a crash finds everything synced, since the clock moves only when all goroutines wait. So the Raft log's syncs take up to 40 ms,
and a crash comes just before one of the next twelve writes. Delaying Pebble's syncs too stopped the clock in 27 of 36 seeds, because Pebble
holds its mutex across some of them.

A seed draws a few kinds of fault and repeats them. A few sequences that must meet one repo in order, such as a forgery after a rotation that the
directory shows late, are drawn whole: chance would hardly ever make them. Every run ends with twenty sound commits that must arrive one by one.
Without them a mirror whose stream is dead still passes, because its sweeps make it converge.

The first hundred seeds took 544 s of one core in all, and the longest 30 s, on a busy machine. The profile is flat: the largest item, 14%, is the memory file system copying the whole log at each sync.

## What it found

About 1,200 runs were made in all, while the plan and the mirror both changed. After the last fix, seeds 1 to 100 passed, and so did
216 fresh ones between 7000 and 7999. Ten thousand have not been run: by arithmetic they take 15 hours of one core.

| Fault | How it showed | Fix |
|---|---|---|
| A node that started with a slow clock rejected sound commits until a server had given it the date, some seconds later. | Snapshots in place of commits, in 5 of about 320 runs | A commit that seems to be from the future waits for the date, for 20 s at most. A first fix trusted the last leader's date, and failed on a new cluster, which has none. |
| A feed's lane whose replica was behind the tail was sent away and came back without rest. | The clock stood still in 7 of 43 seeds, ten minutes after the change that took a pause out of that loop. | The lane asks for a replica that has reached the tail. |
| The scrub began again and again on a copy that waited to be dropped. | The clock stood still in 3 of 89 seeds. | Such a copy is skipped. |
| When a reused connection broke, `net/http` sent the request again by itself, without a permit. | One 429, in about 530 runs | The repeat is refused, and the request takes another permit. |

Other failures were faults of the test. The checker excused only the first of a repeated relay fault, and no cursor that expired while the
nodes were down. It did not know that the host which an account has left calls it deactivated. The memory network failed a write before
the reader could see the close, which real TCP never does, and gRPC then retried for ever.

One seed applied a forgery, and no promise was broken: documents and export both lagged, so the directory still named the old key.
Such plans are no longer drawn. But the host's export was signed by another key, and the mirror completed it with the forged commit from its inbox.
Refusing to do that while the export's own signature fails would narrow the opening. It is not done.

## Bugs put back

`go test ./internal/virtual -run Planted -plant` makes each edit, and plays those of seeds 1 to 100 that could meet it until one fails.

| Bug | Caught at try | By |
|---|---|---|
| A stale document brings back a retired key | 1 | A forged commit on the feed |
| A null `since` is a gap | 1 | A needless snapshot |
| A row without a revision reveals nothing | 5 | No convergence in ten minutes |
| A redirect's target can hide accounts | 1 | A status that the account never had |
| A refused cursor is tried for ever | 5 | No convergence in ten minutes |
| A slow clock rejects commits after a start | 2 | A needless snapshot |
| The endless scrub | 18 | The clock stood still |
| The Raft log is not synced (never a real bug) | 1 | Replicas that never caught up after a power cut |
| A suspected loss waits for every shard | 1 of `OutageSeeds` | A healthy shard that fell behind the stream |
| A chosen repo is polled only once | 2 of `LookSeeds` | No convergence in ten minutes |
| An idle host is not listed again | 3 of `LookSeeds` | The same |
| Listings do not wait for a relay that is away | 1 of `LateRelaySeeds` | A needless snapshot |

The forgery survived its first 11 seeds. The rotation has to be silent, and a lookup has to come after the export has been read; the plan now has those steps.
The wait for every shard survived 46 of the general seeds, in which all shards come back, and needed a test in which some stay away. Twice it had seemed to be caught, and both
times the seed was failing for another reason. So check that the seeds pass without a bug before believing that they catch it.

## What it cannot see

Work takes no virtual time, so overload, pacing and lag are not tested, and neither are full or damaged disks. A seed has one thread, so
only `-race` finds data races.
Exact replay would need control of Go's scheduler and of map order. Of the failing seeds that were tried again, most failed again within three tries.

## Three hundred more seeds

Seeds 20000 to 20299 ran after the split of `shard`, erasure and the new pacing. Two failed, each on commits that reached the feed as a repair. No record was wrong.

- In 20113 a relay came back after 30 s and refused the cursor. The nodes dropped it, and then sat out the 4 s of backoff that the outage had earned, losing what was sent meanwhile. They now connect at once.
- In 20237 a commit was sent 0.3 s before a starting node had joined its cluster, and the relay would not replay from that node's expired cursor. That was blamed on the checker, [wrongly](bugs/refused-cursor-skips-the-window.md).
