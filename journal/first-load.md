# Loading while the directory's export is read

**Problem.** An entry of the export counted only once the last had been read, since any later one might replace it. On the real network that is 18 hours,
in which every first load cost a lookup. At 100 lookups a second the 90 big hosts stood nine tenths idle, and their 13 hours or more began afterwards.
The load should end within 1.1 times the longer of the two, and show nothing under a key that is not known to be current.

| Option | Verdict |
|---|---|
| Download now, keep the CAR, and load it when the key is confirmed | Not built. It needs 25 TB of replicated scratch space, and all the CPU work still comes after the export. |
| Store the records hidden, and replay them to the apps at the export's end | Not built. The apps' share of 27 billion records is hours more, nothing can be read for 18 hours, and every reader and feed needs a new state. Its merit is that the order of the log does not matter. |
| **Read the log backwards** (kept) | With everything later in hand, a DID's first entry is its current state. Keys arrive at the export's rate, and the rest of the engine sees only confirmed ones. |

## What it took

- **The log's end** is not published. The stream gives it only where there is one, so the reader searches: times eight until a page is empty, then by halves. That is about 25 requests for 100M entries.
- **Pages run forwards only.** Blocks of four pages are read and reversed. Larger blocks waste less where numbers are left out, but the last block's repos all arrive at the end.
- **Polling the end once a second** would take 60% of the real allowance. It is every 10 s while older entries are read, which takes 6%, and once a minute beside a stream that is bringing entries.
- **Entries are numbered by the directory's seq** after a split. Our own dense count would differ between two readers that split the log at different places, and an older entry could then outrank a newer.
- **Repos without a key clogged their hosts' queues.** Each host's few jobs waited for lookups, in front of repos that had keys. They now have a class that no host serves, and the shard looks them up separately.

## What the property test found

`TestARetiredKeySignsNothingInAnyOrderOfEvidence` has a sixth mode, and my first rule failed 7 of its first 150 histories. Retired keys are now learnt late, and that opened three holes:

- A stale document with a key that the reading had yet to reach looked new. Such a key now waits for the export.
- A key retired by an older entry did not start the five minutes in which documents may be behind.
- A DID's first entry was taken to be newer than a document, as it is when an export lacks the DID's beginning. Here either may be newer, and the older entries will tell.

4,000 histories pass. The last fix made a rotation within five minutes of a repo's first lookup wait for the reading to reach that DID: 51 s at the median in the scenario.
So an entry's date is now used, in one direction only. An entry made after a document was read cannot be older than it.

## Wrong guesses

- I let lookups run as fast as the directory allowed. Against a quick export they only took its CPU: 42,000 lookups for 60,000 repos, and 2.2 ms of CPU a repo. They are held to 300 a second while the export works.
- The first run of `first-load` took 1.20 times its floor. Three nodes with 64 shards and the simulator shared three cores, and used all of them.

## Runs

All had the simulator on the same three cores, and the floor of `first-load` is 160 s. The first release was not run; by arithmetic it needs about 250 s.

| Run | Time over the floor |
|---|---|
| Three nodes, 64 shards, before lookups were held back | 1.20 |
| Three nodes, 8 shards | 99.96% of the repos at 1.06, and stopped at 1.31 with 15 left |
| The same, once junk no longer came before listed repos; a build ran beside it at low priority | 1.13, a miss. The nodes alone used 2.3 cores. |
| One node, 8 shards | **1.01** |

In the second run the host that the junk names had about a thousand questions about junk in its queue. They now wait until its listed repos are loaded.

`first-load/slow-hosts` and `first-load/host-by-host` were run only once, together and beside a build. Both loaded every repo, in over 250 s, which says nothing about their floors.
By arithmetic, hosts that were filled strictly one after another take about 1.4 times the floor, against 1.6 before. Real hosts were added in waves, so expect something between.

## On eight cores

The 1.13 was the want of cores. Three nodes with 64 shards and the simulator on one small machine took 1.02 times the floor, and used about 4.5 cores although they loaded only 600 repos a second:
at that rate nearly every event gets a Raft entry of its own.

`first-load/slow-hosts` took 1.07 times its floor twice, and its least used big host gave 94.6 and 94.7% of its allowance. That is under 95%. It is counted from the host's first request, so we take the rest to be the wait for its first keys,
but did not isolate it. `first-load/far-host` is new, and used 95 to 98% of 2,000 requests a second at 200 ms.

**It also found refusals, which were [fixed later](far-host-refusals.md).** Three runs had 410, 2,193 and none, of about 120,000 requests, and the second breaks the scenario's limit. Our guess: once a host has honoured a window, the next may be spent as fast as jobs wait,
and here up to 3,072 do. If the window is thought to open a few tens of milliseconds early, as on a machine this busy, they are all refused before the first reply. Holding a window to its mean rate until a reply has shown it would bound that. It was not tried.
With one count for all methods, in place of two equal ones, two runs had no refusal. So the cause may also lie in telling two such counts apart.

## What is read in series

Two readings go page after page, and both were suspected of bounding a load of 40M repos. By arithmetic, with the real network's round trips:

| Reading | Takes | Beside | Bounds the load? |
|---|---|---|---|
| The first listing of a host with 28M repos, at 1.8 pages a second | 4.3 hours, or 1,800 repos a second | Its 50 exports a second, which take 6.5 days and begin with the first page | No. A host would have to allow 36 times as many. |
| That of a host with 1.1M | 10 minutes | 16 hours of exports | No |
| The directory's 108,000 pages, at up to 0.6 s each | 18 hours, by its limit | The same 16 hours | Yes, and nothing can help |
| The same at 1 s each | 30 hours | | **Yes** |

Blocks of the export were read side by side only while four pages took under 0.75 s, so exactly the far directory was read in series. Now a block is added for as long as that does not make the reading half as long again as one alone.
In virtual time, under the real limit, pages of 1 s took 1.81 times the floor and now take 1.05. Pages of 2 s take 1.12, because polls of the end still go alone.
The price is that, while older entries are read, new ones wait up to 4.8 s where they waited 2.4, and up to 10 s at a far directory.

The listing stays as it is. Its cursors are opaque, so a first one could only be divided by inventing some in the reference host's format.
