# Hosts that hang

## The problem

With 30,000 hosts, a third of them hanging, the healthy big host got 50 fetches in 395 s, and a repair waited 185 s. A hanging request kept its slot for 10 to 30 s, in pools that all hosts shared.
Reading found three more ways to the same end:

- Jobs that waited for a hanging host counted towards a crowded node, which cut every host's window to one download.
- Each desk and each broker walked every waiting host up to 100 times a second, and a dead host always had a waiter.
- Go's transport goes on connecting after a request is cancelled, so giving a request up would not have freed its socket.

## Options

| Option | Why not, or why |
|---|---|
| A short timeout for unproven hosts | Not built. Some live hosts take 3 s, and a large export can take longer to begin. They would never load, even on an idle node. |
| A pool for hosts that have ever answered | Not built. Thousands can begin to hang after they were healthy, and would fill it. |
| **A pool for hosts that replied in the last 10 s** | Kept. An idle host proves itself again with one request. So only hosts that hang in the midst of work can enter, and nothing needs saving across a restart. |
| **Cut a silent request only when another waits** | Kept. A slow host loses nothing unless connections are short. |

By arithmetic, 1,144 slots that are cut after 5 s get through a node's 3,333 hanging hosts in 15 s.

Repairs have a pool of their own, because a small host is nearly always idle when its repair comes. It cuts after 0.75 s, and a host that was cut counts as hanging and leaves that pool.

Nothing waits for a host that is down. The desk turns waiters away with the time of the next probe, and the host's queue sleeps on a timer.
Desks keep waiting hosts in a heap by due time, and brokers keep permits in order of age. Pauses between probes grow with the number of hosts that are down,
so that 20,000 of them reach five minutes after five failures. A host that replied in the last ten minutes keeps the short pauses.

## Results

The changes landed together (`33c44d6`), and were not measured apart. `scale/hosts` ran with three nodes and the simulator on 11 shared cores, once for each row.

| Code | Load of 164,000 reachable repos | A healthy host's slowest repair | A node's memory |
|---|---|---|---|
| Only a bound on the listings' calls to shards | 12% after 100 s | | |
| `33c44d6`, plain HTTP | 87.6 s | 0.80 s | 1,120 MB |
| With the new listings, TLS | 106 s | 0.91 s | 1,239 MB |
| `f8126ae`, TLS; the nodes got 7.9 cores | 67 s | 0.67 s | 1,285 MB |
| The same; 5.9 cores | 109 s | | 1,258 MB |
| The same; 4.9 cores | 192 s | 1.16 s, in mid-load | 1,236 MB |

Other work took much of those cores, so the rows differ more by that than by the code. An earlier run whose nodes got 3.6 cores needed 270 s, and did not collapse.

## The slow start

Few repos load in the first 30 s. The status, read every 5 s, showed two causes:

- The big host's first listing waited for a slot among the unproven hosts, until about 19 s. Up to 128 hosts that a relay credits with 10,000 accounts now go first (`f8126ae`), and it began before 10 s.
- Trying 30,000 hosts makes live commits late, so backfill is paused for most of the first 40 s. That remains. First contacts do not keep to the pacer's share.

The directory's export was suspected too, but ended within 20 s.

## Idle

Two minutes after a load over TLS, three nodes used 2.1 cores, where the target is 1. The checker's readers were still at work.
On one node the calls for permits took 6% of the CPU, and Go's scheduler 19%. It had 3,400 goroutines, most of them for probes under way. Brokers' polls could be aligned so that more share a call; that was not tried.
