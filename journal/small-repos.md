# The cost of a small repo

**Problem.** Most real repos are small, and each cost three nodes 1.4 to 1.8 ms of CPU. The aim of 30,000 repos a second on 24 cores leaves 0.8 ms. **It is not met.**

**Roofline, by arithmetic.** A repo of seven records needs a signature (60 µs), a key (10), a request (60), its records (20), and about ten rows on each of three replicas (90): 0.25 ms.

Three nodes with Larkfeed and 8 shards loaded 60,000 repos of 6.6 records from 200 hosts. They shared three cores with the simulator, and were being profiled. Each row is one run, so trust only the direction.

| | Seconds | The nodes' CPU for each repo |
|---|---|---|
| Before | 39.7 | 1.57 ms |
| With the three changes below | 34.8 | 1.39 ms |

They were not timed apart. The shares are from the first profile.

- **The relay was asked about most repos** (about 7%). It is asked until its list has passed the account, and each page of that list waited for a round of the log, so the loads outran it. Pages are now fetched ahead and delivered together, and those requests left the profile.
- **Each of a load's five calls to its repo's queue started a goroutine** and grew its stack (about 3%). A caller that finds the queue idle now runs it.
- **A listed row read its state twice,** once to try the row and once on the queue (about 2%). The first read is now kept.

## What is left

The profile is flat. Inserting rows on three replicas takes 16%, nearly all of it in the memtable's skip list; reads of the store 15%; HTTP 11%; the log and its transport 9%;
flushes and compactions 6%; packing and the app 6%; the signature 5%. The count of round trips, which a review had pointed at, was a small part.

A repo's state is written up to four times: for the directory's entry, the relay's row, the host's row and the load. Each write moves index rows and counters too.
The next step is fewer rows: keep a listed repo as one small row until it is loaded, and add up the hosts' counters in memory. That changes the format, and was not tried.

## Slower than the first release on one node

`scale/tiny`, with the node and the simulator on three cores, alternating: the first release took 18.2, 16.5 and 16.8 s, and this build 20.2 and 19.5 s on the first two seeds.
The third run was cut off for lack of time. So the loss of 11 to 18% is real. The likely cause is the relay's list, which is now read for takedowns and costs each repo a write. That was not isolated.

## A second pass

**Still not met:** three nodes of eight cores load 11,000 to 18,000 repos a second under traffic once under way. The best run, of 1.35 ms a repo, had its cores full. The last three came after Larkfeed gained a row for each reaction, and took 1.45 to 1.77 ms.

One repo of 6.6 records writes 35 rows on each replica, counted as entries closed:

| Rows | Number |
|---|---|
| Larkfeed's counters and index entries | 17.6 |
| Its place in a fetch queue, set and deleted twice, since it waits for its key first | 4.0 |
| Its host's counts | 3.2 |
| Its state | 3.1 |
| Identity, owner, host's list, load number, change log, pack and timer | 5.9 |
| The shard's header | 0.2 |

It also takes one request, one signature, one key, one goroutine and five calls to its queue. Three more goroutines took its rows from the export and the two listings.

The profile is of three nodes with 16 shards and two consumers on one small machine, in µs of all nodes for a repo, rounded:

| Cost | µs |
|---|---|
| Inserting rows, at 2.2 µs each, and flushing and merging them | 350 |
| Raft, its log and the calls between nodes | 200 |
| The scheduler, stacks and the collector | 155 |
| The request and its permit | 150 |
| Two consumers | 130 |
| The signature and the key | 75 |
| All else, in parts of under 15 | 280 |
| All | 1,340 |

So the roofline above was wrong. It took ten rows at 3 µs on each replica, and left out consumers and Raft. With the rows as they are, the first, fourth and sixth lines alone are 0.58 of the 0.8 ms.
The simulator needs about 0.4 ms a repo too, so the eight cores that it has could not serve 30,000.

| Change | Gain |
|---|---|
| [S2 for small packs](packs.md#small-packs) | 30 µs |
| [States kept in memory](active-states.md) | About 50 µs, while a repo's rows and its load are under a million repos apart |
| A job gives up its slot before it waits for its entry | No CPU. If a job takes 60 ms, a node's 256 slots start 4,300 loads a second, which is what `scale` had shown. That cause was not isolated. |
| A call's handlers and a shard's queues reuse goroutines | Growing stacks fell from 4.0 to 2.9% with 1,000 hosts |
| libsecp256k1 decompresses keys | Up to 18 µs; not timed apart |

The first four together took 177 and 187 µs a record to 177 and 167, in alternating runs. `scale/tiny` is no longer slower than the first release: 12.6, 13.0 and 12.0 s against 13.2, 13.4 and 12.9 on a small machine.

| Not built | Gain, by arithmetic | Why not |
|---|---|---|
| Publish a shard's first loads together every 250 ms, with their app rows as one stage | 12% | Each of some 7,000 waiting repos can still be refused after the stage is made |
| Stretch entries that hold only first loads | 7% under traffic | The pacer counts bulk work until it is applied, so larger repos would slow down |
| Sort an entry's rows | Little | Pebble reuses its place in the memtable only for a key that directly follows the last |
| Add up the hosts' counts in each entry | 3% at most | An entry seldom has two loads of one host |

Together they would give about 1.05 ms. Real hosts allow about 1,800 repos a second in all, so none would shorten a real load.

A listing also costs something for each host and shard, however few its rows. With 1,000 hosts, 64 shards and 150,000 repos a repo took 1.7 ms.

## 10,000 small repos, beside Tap

Most of that load was not CPU. Its 16 hosts state no limit, so each is asked 20 times a second at first and the rate doubles about twice a second: 625 repos then take 2.6 s whatever the node can do. Tap asks as fast as it can.
Doubling four times as fast would meet the target, and by arithmetic would put four times as many requests over a limit that is not stated. It was not tried. Real hosts state theirs, so `atsim channel --host-limit` now measures that case too.
On a small machine with the simulator, the load took 3.3 to 3.4 s without a stated limit and 2.1 to 2.3 s with one, and Tap 7.6 to 10.4 s. So five times its rate is missed either way. With eight cores to itself, one run took 1.5 s.
