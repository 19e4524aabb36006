# Staying inside a memory limit

**Problem.** Three runs of `outgrow` were killed by a 1,500 MiB cgroup, each after a slow climb and then a jump. Nobody had a profile,
and the best guess was glibc's `malloc`.

The old build was run again with hosts that set no limit, sampling the cgroup, Go's heap and Pebble every second, with a heap profile at each new
peak. It was stopped after 11 minutes and 11 GB, so the kill itself was not seen again. Two causes showed:

| | Seen |
|---|---|
| The climb | Resident memory less Go's and Pebble's own counts grew from 12 MiB to 310, and was still rising. That is `malloc`: a block goes back to the arena of the thread that took it, and goroutines change threads. |
| The jump | The live heap went from 137 to 589 MiB within half a minute, and 400 of that was exports in flight. Each may keep 32 MB. The dispatcher takes a download that lasts a second for a slow host, and starts another. A node that is short of page cache makes every download slow, so this feeds itself. |

So the guess was half right, and the half that killed was ours.

**What was built.** `internal/memory` reads the limit and hands out shares of it.

- Exports share one budget, and go to their temporary files past it.
- Near the limit no new backfill download starts. The obvious place for that was the pacer, which holds jobs just before they store. That would never
  have ended: the waiting jobs are the ones that hold the memory.
- glibc gets two arenas and a fixed `mmap` threshold, from a C constructor. Go has started its threads, each with an arena, before any `init` runs.
- Go's limit is set four times a second to what Go holds plus what the whole process may still take. A fixed share of the cgroup would have to guess at Pebble's
  part, which is 250 to 600 MB with cgo and nothing without.

These went in together. In the passing run the gap that was `malloc`'s levelled off at 100 MiB. It had 46,000 repos and not 58,000: the larger size needs more disk
than the 24 GB that the scenario names, once the 4 GB at which backfill stops are counted.

## The 2 GB repo

The `malloc` settings did nothing for `resync-race`: it grew a node by 897 MB. Of the 876 MiB at the peak, 215 were live in Go, 330 were Pebble's, and 330 were garbage or kept by Go.
The collector's floor was a ballast, whose allowance came on top of a quarter of the live heap, and Go keeps a tenth of its goal besides, ballast included.
Now the percentage is set after each collection, to allow 192 MB or a quarter, whichever is more. The growth fell to 755 MB. Each figure is one run, and the first was on a shared machine.

## Where the writes go

Of 143 GB written, tables took 70: flushes 9, the base level 32, the next 16 and the last 13. Blob files took about 15 at first writing, and the Raft log about 25.
I take the rest for rewritten blob files and spilled exports. The base level is rewritten 6.7 times over, as each compaction brings some 40 MB into 200.
Letting level 0 grow twice as deep should halve that, for a ninth of all writes, and would make every scan open more tables. It was not tried.

Larkfeed's counts spent a third of their CPU on finding the app, by a scan in each shard, which seeks in every level. That is now one `Get`. The rest is a block
or two for each of 64 shards, and a scan for published stages.

## The peak in a fast load

With layers a node's peak in a load rose from 1.0 GB to 1.5-2.3. We suspected the larger memtables. A heap profile at the peak has 1,016 MB of exports and 140 MB of their indexes, and 170 MB of all else in Go.
So the exports' budget, an eighth of the memory and at most 1 GiB, is simply full. The heap went from 0.4 to 1.5 GB within ten seconds, as hundreds of answers came at once from a simulator that was short of cores.

Starting no download while a quarter of the budget is held and others wait to be stored did not help: 2.27 GB against 2.08, one run each. By then the requests have been sent. A cure would have to bound the requests
that a slow host has not answered, which is what lets a distant host be loaded quickly. It was left, since the budget follows the machine.
