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
