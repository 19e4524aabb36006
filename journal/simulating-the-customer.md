# Simulating 30,000 hosts and 40M repos

No scenario had over 1,000 hosts or 10M repos. A review with a patched simulator found that the mirror collapses at 30,000 hosts.
The simulator needed a listener for each host, had no host that refuses, and with its checker took 823 B a repo.
Figures are single runs on a shared machine, unless they say otherwise.

## Hosts behind few sockets

A process has 20,000 open files.

| Option | Verdict |
|---|---|
| A listener for each host, in several processes | Not built for one machine. Remote hosts work so, and can have almost no faults. |
| One address, with hosts told apart by name | Not built. It needs a resolver in the nodes, and the mirror treats names at one address as one server. |
| A port bound to the loopback device, with hosts told apart by the address that was dialled | Built, from the review's sketch. It is chosen by itself above 1,000 hosts. |

There are four ports. One answers. One is bound and does not listen, so it refuses and no other program can take it. One has a socket filter that
drops every packet, so attempts time out and cost no file. One accepts and never answers. That one holds 6,000 connections at most, and the rest wait in the
kernel. Letting only SYN through a filter would have needed no file at all, but then no log would show what dead hosts were asked.

A host cannot begin to refuse later, since its port is shared. `host-reset` and `host-hang` take a range of hosts and stand in for that.
Only a host that was dead from the start excuses its repos. One that hangs later excuses nothing.

With `scale/hosts`, 137e834 on 11 cores had loaded nothing and held 4.9 GB on a node after 40 s. With the review's semaphore it had 12% after 100 s.
Both match the review. In `first-load/slow-directory` it asked the directory 4,534 times a second, where the review saw 5,400.

A first version of that scenario lifted the limits to none. The mirror then saw no more headers, kept to what it had last been told, and had loaded 27 repos
after five minutes. The scenario now lifts them to a high limit.

## One run, every figure

A wait that ran out used to end the run, so a slow load hid the six other targets. `await-loaded` and `time-repairs` note how far they got and go on.
A step's `measure` gives it figures of its own, because one `fault_lag_max_s` cannot hold a kill to 1 s and allow a restart of all nodes 5 s.
A deadline and a bound on a node's memory end a collapse with the figures so far.

## Memory

| Part | Before | After |
|---|---|---|
| A repo in a ledger | A map entry, a struct and a slice | 16 B in an array, until it changes |
| A request | 56 B with a pointer, and two copies of about 100 B when judged | 48 B, and 12 B of index |
| A host's log | One slice, copied under the lock as it grew | Chunks of 4,096 |
| A commit in a ledger | 56 B with pointers | 32 B with none |
| All, measured, for a repo | 823 B | 189 B |

The rows were not measured one by one. The first total is the review's, at 1M repos, and the second `BenchmarkMemory`'s, at 500,000.

## Speed

A line of the directory's export spent 70% of its time on the public key. A key is now a sum of six numbers from tables, so its point takes five additions:
41 to 12 µs. The export went from 18,000 to 28,000 lines a second on one core, and a page is shared among cores. What remains is mostly one inversion.

I expected to rewrite the listing too, as the review saw 2.3 pages a second. The simulator serves 900 on one core, so that rate was not its limit.

## The two failures at a billion records

[The third try](a-billion.md) ran a simulator out of memory with 20,000 downloads open. An idle repo's export is built whole, and nothing bounded how many were held.
From the code, one pool of buffers also let an export of three records hold one of 10 MB. Exports now wait for a share of 2 GiB, and there is a pool for each size.

The fourth failed on a relay's clock, which had drifted. The fix then was a margin of one second, which a long enough run would use up, and which left the drift in the lag.
Each request from the judge now carries its time, four times a second. A relay goes by the reading of the last ten seconds that was least held up.
In a test of four virtual hours at 100 parts per million, it stays within 3 ms. Its request log uses that clock too.

Neither fix has run on separate machines. `scale/customer-billion`, cut to 300,000 repos and 1,000 commits/s, ran to its end with five relay processes and one node on one machine,
and gave no wrong answer. It made 1.37 requests a repo, since 10,000 live hosts cost the same however few the repos.

## The first million is no yardstick

The target compares a load's last million repos with its first. In a rehearsal with one node, cut off at 559,000 repos, the first quarter cost 4.4 ms and 29 KB a repo,
and the last 0.9 ms and 7 KB. The first also pays for trying 30,000 hosts, and for the export that runs ahead. A fivefold rise would have passed.
So `load_cpu_growth` and `load_written_growth` compare the last stretch with the cheapest.

## The rehearsal

`scale/customer-rehearsal` ran to its end with one node and without the single kill. Node and simulator shared four busy cores.

| | Figure |
|---|---|
| Load of 898,205 repos | 366 s, of which the first 120 s brought 34,000 |
| A repo of the first quarter; of the last, which was the cheapest | 2.7 ms and 34 KB; 0.72 ms and 7 KB |
| Requests for each repo | 1.096, which misses the 1.05 that is set for 40M |
| Identities, 4 to 5 s after a cold start | 248,000 a second |
| Greatest lag | 104 s. The node applied under 6,000 commits a second. |
| 200 silent losses on the big host | 113 s, most of it behind that backlog |
| Wrong answers | None |
| The simulator | 412 core-seconds, and 7.6 GB at the peak, with 1.9 GB of frames kept for replay. Judging took 58 s. |

The slow start and the cost of a commit were not profiled.
