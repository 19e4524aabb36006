# The simulator's lateness, and the shape of its records

Lag counts from a commit's scheduled time. The simulator's own lateness had a p99 of 0.08 to 0.51 s, often more than the mirror's part.
And its posts packed to 116 B, where real ones take 253.

## Lateness

On its 8 cores the simulator gave five to exports and checking, and left three for commits. But a collection takes a quarter of all cores for a second,
every four seconds, and bulk work kept its five. Making and sending 15,000 commits a second needs more than the one that was left.

| Change | Why |
|---|---|
| A collection takes its cores from bulk work (06c25d3) | As above |
| A goroutine leaves a system call every millisecond of a collection (2737e31) | As I understand the runtime, idle cores that help the collector give way to that, and not to a timer |
| The ends of active trees are opened at the start, and the feed's buffers are reused (f7aa240) | In a profile, half of a commit's 75 µs was rebuilding a subtree on first touch |

These runs are the first 35 s of `burst/wide`, with 25 s at 15,000 commits/s, alternating on an otherwise idle virtual machine of 32 cores.
Its host was busy, so the last column gives how long its cores waited in all.

| | Lateness, p99 | Lag, p99 | Records/s under traffic, thousands | Waited for the host, s |
|---|---|---|---|---|
| Before | 0.84, 0.18, 0.62 s | 0.92, 0.23, 0.68 s | 227, 451, 561 | 386, 132, 6 |
| All three | 0.111, 0.027, 0.020 s | 0.20, 0.08, 0.10 s | 436, 456, 451 | 130, 101, 90 |

The aim was 20 ms, so that is a near miss. The three changes were measured only together.
In `zones`, where the hosts' limits leave bulk work a fifth busy, the p99 was 5.6 to 7.4 ms in five runs and 53 ms in one.

What misled me: on shared cores, turning the collector off gave 0.098 s against 0.067 s, and doubling `GOMAXPROCS` 0.118 s. That seemed to clear the collector.
Other programs were using 1.7 of those 6 cores, so the trials said nothing.

Not built: making frames ahead of their time. A host would then serve a revision before the stream had it, or each commit would need a copy of its path in the tree.

The price is that the simulator has less for exports. In those runs the consumer that judges content was at times behind the load, so the simulator may set the pace near
500,000 records a second. Another JSON decoder and fewer allocations took checking from 2.8 to 1.9 µs a record. `simulator_busy_share` now says when the simulator is the limit.

## Records

The real figures are a review's, from one repo of 11,585 records and 150 frames. That is a thin sample, and the whole network packs to 78 B.

| | Real repo | Before | After |
|---|---|---|---|
| A post, raw; packed | 612; 253 B | 252; 116 B | 598; 245 B |
| A record, raw; packed | 259; 96 B | 211; 79 B | 266; 99 B |
| Likes that name a new author | 15% | 78% | 17% |

"After" is packed by zstd in runs of 32 KB, which gave the store's own figure before. The shares of replies, images and links were fitted to those sizes, and are not measured.
`via` is on 9% of likes, between the frames' 17% and the 4% that the repo's sizes imply.

A repo has 1,000 acquaintances, and a like names what one of them posted in the six hours before. With a random post of theirs, hardly two likes would share a subject.

Longer posts made a record dearer, with much of the time in `Exp` and `Log`. With tables for those, a record of an export takes 1.6 µs, where the old simulator took 1.7 to 2.5.

Repeated subjects caused two bugs. Two likes of one large commit could be the same block. I made `createdAt` follow the key, and then an update could write the same bytes again.
The checker reported such updates as missing from the feed, wrongly, in about one commit of 200,000. The date now follows the key and the revision.

7.6% of real accounts are inactive. `burst` and `burst/wide` now have as many among their idle repos. That also spares the mirror its questions to hosts that list every account as active,
so a fall in requests there is no gain of the mirror's. `burst/wide-all-active` keeps the old workload.

## Lateness again

On a quiet machine, three runs of `burst/wide` still had a p99 of 0.13, 0.63 and 0.03 s. To trace it we ran that network alone on four cores, with no nodes:
a client that takes the stream twice and 128 exports at a time, and 16 goroutines that do the checker's work. Other programs shared the machine, and its host took up to a tenth of the cores' time.

| Cause | How it showed | Change | Gain alone |
|---|---|---|---|
| Timers wait during a collection | In a trace, commits overslept by 20 ms, always while marking. The goroutine that left a system call each millisecond did not cure that; we infer that it just kept its processor. | A timer's file, which idle collectors do look at | The seconds with a collection went from a p99 of 12 to 37 ms to mostly under 10 |
| Bulk work keeps its cores when the machine gives fewer than it shows | With two busy processes on the same cores, at 15,000 commits/s, a backlog grew through each collection: 0.37, 0.38 and 1.5 s | Bulk work stands still while a commit is over 10 ms late | With the next change, and a threshold of 4 ms, 0.17 s. The run of 1.5 s was being traced. |
| The replay window was one slice | A commit held the window's lock for 139 ms while it grew | Chunks | Not measured alone |
| A change of rate made a new set of tokens, while hundreds still waited for the old | Read in the code | One set, from which timed work keeps the next that come back | None that we could measure |

Only the second gave half a second, so it is our explanation. The runs on the quiet machine left no trace to confirm it.

At 7,500 commits/s on four cores, which is half of the real run, alternating:

| | Lateness, p99 in the worst 10 s | Exports, thousands of records a second |
|---|---|---|
| Before | 37, 18 ms | 348, 476 |
| After | 8, 7 ms | 373, 381 |
| Before, beside two busy processes | 64, 111 ms | 261, 282 |
| After, beside them | 12, 19 ms | 272, 232 |

Giving way at 4 ms, and until 10 ms had been calm, halved the exports in one run and gained nothing.
Not built: touching the heap's pages ahead of time. A fresh page cost only 3 µs here.
