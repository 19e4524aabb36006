# A follower that never caught up

## The problem

The independent check (seed 7107, five machines, two in a distant zone) saw 15 to 24 s of lag in three steps that had passed before. In two runs a
distant node was still not ready 130 s after a full outage. We guessed at a slow link and at our own change to how leads move. Both guesses were wrong.

The evidence was in the node's load: stuck at "7 replicas are still catching up" for 100 s, it had 22% CPU and wrote almost nothing to its disk.
A slow link would have kept it busy.

## The cause

While a leader does not know where a follower's log ends, etcd Raft sends a probe with up to `MaxSizePerMsg` of entries, and sends it again for every heartbeat
that is answered. The in-flight limits do not apply in that state. In etcd, heartbeats and entries wait in much the same queue, so a slow link slows both. We had given heartbeats a lane
of their own, and a follower's reads add heartbeats. So 13 groups offered at least 130 MB/s of copies to a connection that carried 55, the queue grew to its 512 MB, and what was then dropped
put more groups into probing. Every group with that follower waited behind the copies, and any that needed it for a majority stood still.

A full disk did the same on a fast link, because the node refuses writes and still answers heartbeats.

| A backlog of 256 KB, for 100 ticks (`flow_test.go`) | Sent before | Now |
|---|---|---|
| The link is held up | 3.4 MB | under 1 MB, the test's limit |
| The follower's disk is full | 26 MB | under 64 KB, the test's limit |

## Options

| Option | Verdict |
|---|---|
| Repeat a probe once a second, with a backoff | Not built. It still queues copies on a link that is slow enough, and a probe that was really lost costs a second of a failover. |
| Strip the entries from a repeat of the last message | Not built. On paper it never ends: the first real append after an empty probe has the probe's index too. |
| Probes carry no entries | Built. It costs one round trip after an election. The leader also reads only one entry for such a probe. |

Empty probes alone would have made the full disk worse: the probe succeeds, 4 MB flows, is refused, and it starts again. So a leader sends no writes to a node that says it is full.

Our tests had missed it because their links are instant, and one machine's loopback is nearly so.

## Growing from one busy node

The same check had seen 12 s of lag while one node grew to five, and `audit/drill` repeated it on one machine: 7.3 s, nearly all behind one repair, with the first node at 7 to 7.8 of its 8 cores.

| Change | Why | What we saw |
|---|---|---|
| A repo with commits in its inbox gets its turns 2 s early | Each step of a repair queues behind the repo's own checks, so it bore the node's lag several times | Not measured apart |
| Snapshots slow to a quarter past 250 ms of lag | We took them for the extra load | Wrong: slowed, they were under 3% of the profile. Growth took 55 s, not 23, and lag reached 18 s. Now only what follows a snapshot's first 128 MB yields, since a small one is worth finishing: its lead can then move. |
| Reads of apps get an eighth of the cores past that lag | The profile: searches and counts were 29% of the node, because four new nodes passed theirs on to it | 1.7 s, in one run |

That last figure proves little. The build that gave 18 s grew without trouble when we ran it again half an hour later: the machine is virtual, and its speed varies more than these changes are worth.

So we made the shortage certain, with `drill --cores 6 --steps healthy --seed 7201`, and read the nodes' own status. One run each, with all of that day's changes together:

| Build | Oldest unapplied event on the first node | Balanced after |
|---|---|---|
| 6b42b4f | 35 s, and rising when we stopped it | not within 45 s |
| With the changes here, and cheaper commits | 3.0 s | 21 s |

The 18 s had a cause of its own. Only the busiest repos were late, 33 of them, on every shard of that node, and its status reads timed out too, so each read of the store must have become slow. It reported
"flushing is behind". Pebble counts memtables against the block cache, and we had allowed for two. With three waiting and one kept for reuse, or held by the iterators of a new consumer's replay, the cache is empty,
and each read loads every table's index and filter. `TestExtraMemtablesLeaveTheCacheItsRoom` shows the empty cache; we have no profile of that moment, so the link to the lag is inferred.

| Option | Verdict |
|---|---|
| Allow for six memtables always | Not built: 256 MB more on every node, at all times |
| A larger nominal size, and a reservation that we release as memtables come | Not built: Pebble picks its number of cache shards by the nominal size, and on 32 cores each would hold 1 MB, less than some filters |
| A negative reservation for each extra memtable, checked every 50 ms | Built. Pebble does not document it, so the test guards it. |

## Feeds that queued behind searches

Seed 81301, on five machines at 15,000 commits/s, had 14.8 s of lag while one node grew to five. We guessed that shards whose lead had moved were waiting for the catch-up connection. The nodes' status
refutes that: the reader opened no replay during the growth, no shard was behind the ring, and no node timed a commit at over 5 s from arrival to apply. The first node was overloaded, though. It fell from about 13,000 commits/s to 7,300,
with an oldest event of 4.9 s. The check times a commit until a client sees it, so we looked at the feeds: one consumer that had just connected to that node got nothing for 5 s and more.

Since all consumers read one log, its pages had shared the ration for reads of apps, which is one place on eight cores, in order of arrival. Every lane starts with pages, and returns to them when it leaves the tail.
So live changes waited behind the searches and counts that four new nodes passed on. Pages now have a queue of their own, with a quarter of the cores. `TestAnOverloadedNodeServesItsLogWhileQueriesWait` shows the wait,
and fails without the change. That this was the cause on the five machines is inferred, since we have no profile from there.

We ran `drill --seed 81301 --steps healthy --far none --cores 2` at 4,000 commits/s, with everything on ten shared cores, which is a worse shortage than the check's. These are the greatest delays of the growth step, in seconds:

| Repos | Build | Any client | `audit-heads` behind the first | `audit-filtered` | `audit-moving` | Late commits |
|---|---|---|---|---|---|---|
| 12,000 | One queue | 33.8 | 8.9 | 13.0 | 36.4 | 73,417 |
| 12,000 | Two queues | 18.7 | 3.8 | 3.5 | 18.5 | 7,359 |
| 20,000, beside builds | One queue | 32.2 | 11.3 | 14.0 | 29.9 | 4,202 |
| 20,000, beside the tests | Two queues | 31.0 | 3.7 | 4.3 | 21.2 | 53,704 |

Feeds keep up better in both pairs. The count of late commits went both ways, and **every run still broke the promise of 5 s**; with two queues and 12,000 repos the nodes themselves applied commits later than that.
A lone node near its limit still has no room for the work of growing, and we did not find what that work mostly is. Its snapshots were 550 MB in 7 s, too small each to yield.

## A second fault during a rebuild

With all of that in, the drill's seed 7107 still had 24 s of lag, in the wiped disk's step. The distant node that had come back on an old disk 33 s earlier was still rebuilding 15 replicas, so some shards had lost
two copies of three. Nothing can commit for those, but the checker found four ways in which we made it worse.

| Finding | Change |
|---|---|
| The rebuild ran at 56 MB/s of 200. The eight places were given in order, so they gathered at the slowest source, and one connection carries 55. | A place goes to the source that has the fewest. |
| Eleven other snapshots finished while three shards waited for theirs. At real size that is hours. | A replica that its group needs for a quorum starts at once, and the others pause. The receiver can tell by itself, from who is in reach. |
| Every node called itself unready and ended every feed, so 85% of the late commits were of healthy shards. | A node that the controller still briefs is not the one cut off, and keeps its feeds. `/readyz` still fails, since it says whether another node may be stopped. |
| For 30 s the status named no problem, though one more failure would stop shards. | It names the node that is catching up. |

We thought of pulling snapshots from followers too, which would use a near one where the leader is far. It is not built: a follower's copy may be older than the log that the leader keeps.

The same run showed 12 needless fetches, by a leader that woke from a 28 s pause and got permits before it heard of its successor. A leader now fetches only within 1.5 s of a proof that it leads. Stepping down after
any long gap between ticks was the alternative; it would turn a starved machine's stalls into elections.
