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
