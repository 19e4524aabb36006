# Leads follow spare cores

**Problem.** Twelve machines of 4 cores loaded 98M records in 82 s, but the fastest had finished after about 40 s and the slowest worked alone for the last 10.
In the first 35 s the nodes had loaded from 2.9M to 7.6M records, with five or six leads each. The machines differ that much, and some lose a third
of their time to neighbours. On 24 machines one had loaded 87,000 repos when most had 150,000. A steady stream has the same limit from
[uneven shards](several-relays.md#leads-by-traffic-built-and-taken-out).

| Option | Verdict |
|---|---|
| Weigh leads by their traffic | Built earlier and taken out. It knows nothing of a machine's speed, of backfill, or of reading a relay and serving the feed. |
| Let followers fetch and pack for their leader | Not built. It would send each repo over the links once more, and does nothing for the stream. |
| Store a handicap for each node in the layout | Not built. Every move would be a new layout, and it needs a rule for forgetting. |
| A full node hands a lead to one with cores to spare, and remembers that itself | Built. Nothing is stored, and any node's survey still tells whether the cluster is balanced. |

**What counts as full** is the machine's cores, not the process. The tunnels and the kernel took a quarter of these machines, so a node was full at 65% by its own count.
Nodes that share cores also see one figure and never trade leads, which keeps tests quiet. The price is that a container's quota is not seen.

**A move breaks off the shard's downloads.** One huge repo could fill each node in turn and never finish, so a shard moves for this once in ten minutes at most,
and a node keeps its last lead. The shard is not chosen by its work, so some moves do nothing.

**What was seen.** During two loads of a billion records, 24 nodes led from 1 to 16 and from 4 to 19 shards, where numbers alone give 10 or 11.
Without it, the last 40,000 repos of such a load took two minutes more, while most nodes idled.
**There is no pair of runs on the same machines with and without it,** so its gain is not measured. Leads can only go to the four nodes that share
a node's shards, and a follower's work does not move at all.

## Replaced: leads leave a node that is behind

Three parts moved leads, each by its own rule: fitness, relief and balance. Full cores were also a poor sign, since a backfill fills them on purpose, and each move broke off its downloads.
Relief is deleted, with its two tables. The one planner now knows each node's backlog:

- While any node is over a second behind, the whole cluster makes one optional move a second, to a node that keeps up and has a fifth of its cores free.
- A node that is 3 s behind loses leads that way, down to its last. It gets none back until it has been calm for a minute.
- The shard with the lowest Raft term moves first. With the lowest number first, a shard that holds up any node moved 18 times in ten minutes of the model; now at most twice.

Deleting it with no successor was the first plan. Arithmetic spoke against that: 16 shards on three nodes are 6, 5 and 5. After a stop of 30 s at half the best rate, two nodes catch up in 27 s and the third in 39,
and for those last 12 s the cluster applies 65% of its best. A slow node also needs some way out, now that lateness is no flaw.

**What is given up.** Leads no longer follow spare cores during a load that makes no commit late. That gain was never measured.
**Not built:** a handoff that first lets the shard's open downloads end.

**A node that stays slow** looked calm once it had few leads, and got them all back. It now stays relieved while those that it had would fill its cores ([the test](finds/growth-scheduler.md)).

## Replaced again: as many leads as the deficit needs

**Problem.** On separate machines, some of which lost three of their eight cores, capacity was in the wrong place. In `ramp.toml` a slow node kept 24 leads for a minute, and then gave up one in 3 s. Lag reached 118 s.
A drain gave 49 s, since its leads went to the node with the fewest, which was the slow one. Loads counted as busy cores, so no loading node took a lead. After a burst, leads stayed at 14, 34 and 16 for good.

| Question | Options | Choice |
|---|---|---|
| How many leads? | One at a time; always half; by the node's speed | By speed. The growth of its backlog says how many seconds of the stream it does in a second. It keeps what would let it catch up in 5 s. Half would punish a node that is 5% short. |
| Which? | The late ones; those on time | Those on time. They take no backlog along, and the late ones have their frames in this node's ring. |
| How many may a node take? | Its use over its leads; the giver's cost of a lead | The smaller cost. The first alone charges a follower's work to its few leads: a node with none took 1, 2, 3, 4, 5 and 7 in 40 s, each with a replay of its own. |
| May the last lead go? | No, since it may be the shard that is too heavy; yes | Yes, until a second node has failed with that shard alone. A node of one core with a third of its time cannot even follow, and its one lead was 17 s late. |
| What of a slow node whose commits are on time? | Nothing; weigh leads by a measured speed; let idle nodes take work | Let them take it. The scheduler gives commits the cores, so only its loads crawl. It gives up a third of its leads once they have waited for cores for 5 s, if others have cores idle. |
| When do leads return? | All at once, if the old number would fit; by steps | By steps of four, while they fit. Scaling a node's use by its old leads counts a follower's work many times, so a node that had stalled once never got them back. |
| Who takes a lead for balance? | A node that has answered for a second; one that would serve it at once | The second. No event or unapplied entry has waited there for half a second, and its stream is not behind the shards' cursors. |

While all nodes fall behind together, the first to pass 1.5 s would hand leads to one at 0.8 s. That was seed 63200501 of `TestAllNodesBehindSeeds`. A taker's longest wait must now be under a fifth of the giver's.

**Results.**

| Test | Before | After |
|---|---|---|
| `TestSlowNodeSeeds` 1 to 6, the greatest lag | 3.9, 3.9, 16, 16, 19 and 20 s | 1.4 to 4.3 s at first. With the last two changes below, 3.5 s at most in 100 runs of seeds 1 and 2. |
| `ramp.toml` on separate machines, once each, with other work on CPU between them | Leads 15, 25, 24; lag 118 s | Leads 33, 21, 10, in the order of the machines' speeds; lag 47 s |
| The same with [the mended hold](catching-up.md#the-hold-leaked-under-overload), while one node lost 4.5 cores and another up to 3 | | Lag 53 s. It applied 17,500 to 28,600 commits/s after the rate had fallen, against a best of 36,300. |

**So the aim of 80% while catching up is not met.** No node had over 1.8 cores idle, and more were stolen than at the best time. But the node that took late shards also fell from 17,000 to 13,000 a second on the same cores, while it replayed for them.

`slow-node.toml` ran once with and once without its slow node, on separate machines. The greatest lag was 1.2 s against 0.8 s, and the load had 69% of its rate. That flatters it, since the slow run's traffic ended after 3 minutes:
by 171 s it had loaded 300,000 repos, and the other 500,000. **The rule for full cores did not fire in the first 50 s,** in which the slow node kept 22 leads and loaded under ten repos a second. A verdict of "short of CPU" then moved them.
Why is not traced. Loads were paused for much of that time, so they may not have been waiting for cores.

**Wrong guesses.**

- **That a lead which has left no longer counts.** Its leader stays until its apps return, so its events hid how the remaining shards fared. A new lead also made its taker seem late for a second. Together they failed 3 of 105 runs, with 5.3 to 5.8 s.
- **That the median is the moment to begin.** The latest shard stays, and could be a second later than that. Counting it took the worst of 100 runs from 4.3 s to 3.5 s.
- **That a paused node slows every round of the controller to 1.5 s.** Calls to silent nodes were made apart, and that landed before its test was seen to pass without it. The transport already fails such calls at once, from the second on. It was reverted.
- **That a new leader's start is what makes a move dear.** By reading, it scans at most 4,096 rows. The cost was the replay, and only once the ring has lost the frames.
- **That Go's count of idle time would show a stopped process as full.** It would, but it is only renewed at each collection.

**Left.** A move still breaks off the shard's downloads. An election, and an unfit node's own handover, do not know which nodes are slow; relief corrects that about 2 s later.
Nodes that share full cores see no room on each other, and trade no leads.
